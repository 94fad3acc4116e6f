package org.reachline.explore.words;

/** What a letter says of its words. */
public enum LetterKind {
    /** They are reachable, and may be new. */
    OFFER,

    /** They have been expanded and counted. */
    VISITED,

    /** There are none. The marking has states at rest or an open urgent switch, so its whole set is looked at after the search. */
    FLAG
}

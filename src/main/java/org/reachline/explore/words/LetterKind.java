package org.reachline.explore.words;

/** What a letter says of its words. */
public enum LetterKind {
    /** They are reachable, and may be new. */
    OFFER,

    /** They have been expanded and counted. */
    VISITED,

    /** They are new, and whoever gets them is to expand and count them for their owner. */
    LOAN,

    /** There are none. The marking has states at rest or an open urgent switch, so its whole set is looked at after the search. */
    FLAG
}

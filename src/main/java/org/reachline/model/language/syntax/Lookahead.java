package org.reachline.model.language.syntax;

import java.util.Set;

/**
 * Tells the words of loops from names. None of them is reserved, so that a model may use them as names: each counts as a word
 * only before tokens that could not follow a name.
 */
final class Lookahead {
    /** The words that are not reserved and may follow a name, with a further name after them. */
    private static final Set<String> FOLLOWERS = Set.of(
            "implies",
            "U",
            "leads",
            "after",
            "within",
            "unless",
            "fair",
            "rare",
            "property",
            "constant",
            "allow",
            "deny",
            "urgent",
            "anytime",
            "for",
            "if");

    private Lookahead() {}

    /** Whether a word comes next, and then {@code NAME in}. */
    static boolean atLoop(Tokens tokens, String word) {
        return atWordAndName(tokens, word) && tokens.peek(2).is("in");
    }

    static boolean atQuantifier(Tokens tokens) {
        return tokens.at("all") || atLoop(tokens, "any");
    }

    /** Whether a word comes next, and then a name that cannot continue the text after a name. */
    static boolean atWordAndName(Tokens tokens, String word) {
        return tokens.at(word)
                && tokens.following().kind() == SourceToken.Kind.NAME
                && !FOLLOWERS.contains(tokens.following().text());
    }

    /** Whether a word that is not reserved starts a member of a block, and is not the name that ends the one before. */
    static boolean atMember(Tokens tokens) {
        return PropertyParser.atMember(tokens)
                || atLoop(tokens, "for")
                || atWordAndName(tokens, "if")
                || atWordAndName(tokens, "allow")
                || (tokens.at("if")
                        && (tokens.following().is("(")
                                || tokens.following().is("not")
                                || tokens.following().kind() == SourceToken.Kind.NUMBER));
    }
}

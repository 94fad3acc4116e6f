package org.reachline.model.language.syntax;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.reachline.model.Location;

/**
 * The {@code b} of {@code all k in R : a[k] and b}, or of {@code any k in R : a[k] or b}. It reads as if it stood outside the
 * loop, which makes no difference until R is empty and it is dropped.
 */
public record LooseTail(String quantifier, String joiner, String text, Location location) {
    /** Takes the word {@code all} or {@code any} and what belongs to it. */
    static Optional<LooseTail> of(SourceToken word, List<SourceToken> text) {
        String joiner = word.is("all") ? "and" : "or";
        Set<String> variables = new HashSet<>();
        // The first joiner after the last word that reads a variable which is bound before it.
        int start = -1;
        boolean inHead = true;
        int depth = 0;
        for (int index = 0; index < text.size(); index++) {
            SourceToken token = text.get(index);
            boolean binds = index + 1 < text.size()
                    && token.kind() == SourceToken.Kind.NAME
                    && text.get(index + 1).is("in");
            if (token.is("(") || token.is("[")) {
                depth++;
            } else if (token.is(")") || token.is("]")) {
                depth--;
            } else if (binds && start >= 0) {
                variables.remove(token.text());
            } else if (binds) {
                variables.add(token.text());
            } else if (variables.stream().anyMatch(token::is)) {
                start = -1;
            } else if (depth == 0 && token.is(":")) {
                inHead = false;
            } else if (depth == 0 && !inHead && start < 0 && token.is(joiner)) {
                start = index;
            }
        }
        if (start < 0) {
            return Optional.empty();
        }
        String tail = text.stream().skip(start + 1L).map(SourceToken::text).collect(Collectors.joining(" "));
        return Optional.of(
                new LooseTail(word.text(), joiner, tail, text.get(start).location()));
    }
}

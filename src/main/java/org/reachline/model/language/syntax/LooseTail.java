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
        int last = -1;
        int depth = 0;
        for (int index = 1; index < text.size(); index++) {
            SourceToken token = text.get(index);
            if (token.is("(") || token.is("[")) {
                depth++;
            } else if (token.is(")") || token.is("]")) {
                depth--;
            } else if (depth == 0 && token.is("in")) {
                variables.add(text.get(index - 1).text());
            } else if (depth == 0 && token.is(joiner)) {
                last = index;
            }
        }
        List<SourceToken> tail = text.subList(last + 1, text.size());
        if (last < 0 || tail.stream().anyMatch(token -> variables.stream().anyMatch(token::is))) {
            return Optional.empty();
        }
        return Optional.of(new LooseTail(
                word.text(),
                joiner,
                tail.stream().map(SourceToken::text).collect(Collectors.joining(" ")),
                text.get(last).location()));
    }
}

package org.reachline.model.language.pnml;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Reads the markings, weights and capacities of one net: {@code 3}, or PIPE's {@code Default,3}. Not thread-safe. */
final class TokenCounts {
    private final Set<String> coloursInUse = new TreeSet<>();

    int read(Element node, String label, String value) {
        List<String> parts = Splitter.on(',').trimResults().splitToList(value);
        if (parts.size() % 2 != 0
                || parts.getFirst().isEmpty()
                || Character.isDigit(parts.getFirst().charAt(0))) {
            return number(node, label, value);
        }
        int count = 0;
        for (int index = 0; index < parts.size(); index += 2) {
            int tokens = number(node, label, parts.get(index + 1));
            if (tokens > 0) {
                coloursInUse.add(parts.get(index));
                if (count > 0 || coloursInUse.size() > 1) {
                    throw node.error("the net has several token colours " + coloursInUse + ": " + Labels.COLOURED);
                }
                count = tokens;
            }
        }
        return count;
    }

    static int number(Element node, String label, String text) {
        Integer number = Ints.tryParse(text.startsWith("+") ? text.substring(1) : text);
        if (number == null || number < 0) {
            throw node.error("the %s of %s is '%s', but must be a whole number from 0 to %s"
                    .formatted(label, node, text, Integer.MAX_VALUE));
        }
        return number;
    }
}

package org.reachline.testing;

import java.util.List;
import java.util.stream.Collectors;

/** One top-level declaration as text: a line, or a header with one member a line between braces. */
record Section(String header, List<String> members) {
    Section(String line) {
        this(line, List.of());
    }

    String text() {
        boolean braces = header.startsWith("module ") || header.startsWith("configuration ");
        return header
                + (braces
                        ? members.stream()
                                .map(member -> "  " + member + "\n")
                                .collect(Collectors.joining("", " {\n", "}\n"))
                        : "\n");
    }
}

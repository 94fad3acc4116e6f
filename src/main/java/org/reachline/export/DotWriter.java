package org.reachline.export;

import java.io.IOException;
import java.io.Writer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.report.Markings;
import org.reachline.report.Printable;

/** Graphviz's format. A state shows its configuration and marked places, and is red if it is a deadlock. */
record DotWriter(Model model, Writer out) implements GraphWriter {
    @Override
    public void begin(long states, long edges) throws IOException {
        out.write("digraph states {\n  node [shape=box];\n");
    }

    @Override
    public String describe(State state, boolean deadlock) {
        String label = Stream.concat(
                        Stream.of(model.configurations()
                                .get(state.configuration())
                                .name()),
                        Markings.describe(model, state).stream())
                .map(DotWriter::escape)
                .collect(Collectors.joining("\\n"));
        return "label=\"" + label + (deadlock ? "\", color=red" : "\"");
    }

    @Override
    public String quote(String label) {
        return '"' + escape(label) + '"';
    }

    @Override
    public void state(int number, String description) throws IOException {
        out.write("  " + number + " [" + description + (number == 0 ? ", peripheries=2];\n" : "];\n"));
    }

    @Override
    public void edge(int source, String quotedLabel, int target) throws IOException {
        out.write("  " + source + " -> " + target + " [label=" + quotedLabel + "];\n");
    }

    @Override
    public void end() throws IOException {
        out.write("}\n");
    }

    private static String escape(String text) {
        return Printable.line(text).replace("\\", "\\\\").replace("\"", "\\\"").replace("&", "&amp;");
    }
}

package org.reachline.check.export;

import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.report.Markings;
import org.reachline.check.report.Printable;
import org.reachline.model.Model;
import org.reachline.model.State;

/** Graphviz's format. A state shows its configuration and marked places, and is red if it is a deadlock that is not planned.
 * Other findings are named beside it, and make it orange. */
record DotWriter(Model model, Supplier<StateFindings> findings) implements GraphWriter {
    /** Graphviz refuses a line of 16,384 bytes, and cannot lay out far shorter ones. Lines end at a space if they can. */
    private static final Pattern LINE = Pattern.compile(".{1,120}$|.{0,119} |.{120}");

    @Override
    public String beginning(long states, long edges) {
        return "digraph states {\n  node [shape=box];\n";
    }

    @Override
    public void state(long number, Supplier<State> shown, boolean deadlock, StringBuilder out) {
        State state = shown.get();
        String label = Stream.concat(
                        Stream.of(model.configurations()
                                .get(state.configuration())
                                .name()),
                        Markings.describe(model, state).stream())
                .map(DotWriter::escape)
                .collect(Collectors.joining("\\n"));
        String found =
                findings.get().in(number, state).stream().map(DotWriter::escape).collect(Collectors.joining("\\n"));
        out.append("  " + number + " [label=\"" + label + '"'
                + (found.isEmpty() ? "" : ", xlabel=\"" + found + '"')
                + (deadlock && !findings.get().endsAsPlanned(state)
                        ? ", color=red"
                        : found.isEmpty() ? "" : ", color=orange")
                + (number == 0 ? ", peripheries=2];\n" : "];\n"));
    }

    @Override
    public String quote(String label) {
        return '"' + escape(label) + '"';
    }

    @Override
    public void edge(long source, String quotedLabel, long target, StringBuilder out) {
        out.append("  ").append(source).append(" -> ").append(target);
        out.append(" [label=").append(quotedLabel).append("];\n");
    }

    @Override
    public String ending() {
        return "}\n";
    }

    static String escape(String text) {
        return LINE.matcher(Printable.line(text))
                .results()
                .map(line ->
                        line.group().replace("\\", "\\\\").replace("\"", "\\\"").replace("&", "&amp;"))
                .collect(Collectors.joining("\\n"));
    }
}

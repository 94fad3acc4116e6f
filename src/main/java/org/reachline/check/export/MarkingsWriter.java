package org.reachline.check.export;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.report.Markings;
import org.reachline.check.report.Printable;
import org.reachline.model.Model;
import org.reachline.model.State;

/** A table with a line for each state and none for edges, with tabs between its columns. */
record MarkingsWriter(Model model, Supplier<StateFindings> findings) implements GraphWriter {
    @Override
    public String beginning(long states, long edges) {
        return "state\tconfiguration\tmarking\tfindings\n";
    }

    @Override
    public void state(long number, Supplier<State> shown, boolean deadlock, StringBuilder out) {
        State state = shown.get();
        List<String> found = findings.get().in(number, state);
        String ending = findings.get().endsAsPlanned(state) ? "planned end" : "deadlock";
        out.append(Stream.of(
                        Long.toString(number),
                        model.configurations().get(state.configuration()).name(),
                        String.join(" ", Markings.describe(model, state)),
                        Stream.concat(deadlock ? Stream.of(ending) : Stream.empty(), found.stream())
                                .collect(Collectors.joining(", ")))
                .map(Printable::line)
                .collect(Collectors.joining("\t", "", "\n")));
    }

    @Override
    public String quote(String label) {
        return "";
    }

    @Override
    public void edge(long source, String quotedLabel, long target, StringBuilder out) {}

    @Override
    public String ending() {
        return "";
    }
}

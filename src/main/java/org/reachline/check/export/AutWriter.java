package org.reachline.check.export;

import java.util.function.Supplier;
import org.reachline.check.report.Printable;
import org.reachline.model.State;

/** The Aldebaran format of CADP, mCRL2 and LTSmin. */
record AutWriter() implements GraphWriter {
    @Override
    public String beginning(long states, long edges) {
        return "des (0, " + edges + ", " + states + ")\n";
    }

    @Override
    public void state(long number, Supplier<State> shown, boolean deadlock, StringBuilder out) {}

    /** The format has no escapes, so a double quote becomes a single one. */
    @Override
    public String quote(String label) {
        return '"' + Printable.line(label).replace('"', '\'') + '"';
    }

    @Override
    public void edge(long source, String quotedLabel, long target, StringBuilder out) {
        out.append('(')
                .append(source)
                .append(", ")
                .append(quotedLabel)
                .append(", ")
                .append(target)
                .append(")\n");
    }

    @Override
    public String ending() {
        return "";
    }
}

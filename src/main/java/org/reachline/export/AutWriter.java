package org.reachline.export;

import java.io.IOException;
import java.io.Writer;
import org.reachline.model.State;
import org.reachline.report.Printable;

/** The Aldebaran format of CADP, mCRL2 and LTSmin. */
record AutWriter(Writer out) implements GraphWriter {
    @Override
    public void begin(long states, long edges) throws IOException {
        out.write("des (0, " + edges + ", " + states + ")\n");
    }

    @Override
    public String describe(State state, boolean deadlock) {
        return "";
    }

    /** The format has no escapes, so a double quote becomes a single one. */
    @Override
    public String quote(String label) {
        return '"' + Printable.line(label).replace('"', '\'') + '"';
    }

    @Override
    public void state(int number, String description) {}

    @Override
    public void edge(int source, String quotedLabel, int target) throws IOException {
        out.write("(" + source + ", " + quotedLabel + ", " + target + ")\n");
    }

    @Override
    public void end() {}
}

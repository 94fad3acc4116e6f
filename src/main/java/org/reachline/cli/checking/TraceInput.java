package org.reachline.cli.checking;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.report.Json;
import org.reachline.check.report.SavedRun;
import org.reachline.model.ClockUnit;
import org.reachline.model.Model;
import org.reachline.model.Property;

/**
 * What a trace file holds.
 *
 * @param configuration where the trace ends; null only if it is left out
 * @param claim is null for a {@link SavedRun}
 * @param query the formula, if the file is the answer to a query
 * @param unit what a wait of 1 stands for, if the trace's model states that
 */
public record TraceInput(
        List<Counterexample.Entry> trace,
        @Nullable String configuration,
        @Nullable Counterexample claim,
        @Nullable String query,
        @Nullable ClockUnit unit) {
    private static final int LIMIT_MEBIBYTES = 256;

    /** The fields that tell the kinds of file apart. */
    record Head(@Nullable String kind, @Nullable String formula) {}

    public static TraceInput of(Counterexample claim) {
        return new TraceInput(claim.trace(), claim.configuration(), claim, null, claim.unit());
    }

    /** Throws {@link IllegalArgumentException} if the file is no trace. */
    public static TraceInput read(Path file) throws IOException {
        checkArgument(!Files.isDirectory(file), "%s is a folder, not a trace", file);
        try (InputStream content = Files.newInputStream(file)) {
            byte[] json = content.readNBytes(LIMIT_MEBIBYTES << 20);
            checkArgument(content.read() < 0, "it is larger than %s MiB", LIMIT_MEBIBYTES);
            Head head = Json.read(json, Head.class);
            TraceInput input = decode(json, head);
            checkArgument(
                    head.kind() != null
                            && (input.configuration != null
                                    || (input.claim != null && input.claim.traceLeftOut() != null))
                            && input.trace != null
                            && !input.trace.contains(null),
                    "it needs a kind, a configuration and a list of entries named trace");
            return input;
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + " is not a trace file: " + e.getMessage(), e);
        }
    }

    /** Throws {@link IllegalArgumentException} if the waits would mean other times in a model. */
    public void requireUnitOf(Model model) {
        checkArgument(
                unit == null || model.unit() == null || unit.equals(model.unit()),
                "the trace is of a model with the unit %s, but this model's unit is %s",
                unit,
                model.unit());
    }

    private static TraceInput decode(byte[] json, Head head) {
        if (SavedRun.KIND.equals(head.kind())) {
            SavedRun run = Json.read(json, SavedRun.class);
            return new TraceInput(run.trace(), run.configuration(), null, null, run.unit());
        }
        Counterexample claim = Json.read(json, Counterexample.class);
        boolean answersQuery = claim.concernsOwnProperty() && Property.QUERY.equals(claim.property());
        return new TraceInput(
                claim.trace(), claim.configuration(), claim, answersQuery ? head.formula() : null, claim.unit());
    }
}

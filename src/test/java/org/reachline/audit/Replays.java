package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.reachline.cli.Main;

/**
 * Replays each distinct trace of a record with {@code replay}. There are thousands, so it runs within this process.
 */
final class Replays {
    /** The file that has each trace with its model, for {@code scripts/second-opinion}. */
    static final String CLAIMS = "claims.jsonl";

    record Claim(String model, JsonNode counterexample) {}

    /** How {@code replay} ended, with the last line that it printed. */
    record Outcome(String model, String command, Command.Output output) {
        /** The manual allows this where a claim speaks of all paths, and those are too many to list. */
        boolean confirmsOnlyTheSteps() {
            return output.exitCode() == 3 && output.out().startsWith("Every entry is an edge");
        }
    }

    private Replays() {}

    private static Set<Claim> claims(List<Exchange> record) {
        var claims = new LinkedHashSet<Claim>();
        record.stream()
                .filter(exchange -> exchange.showsEnd() || exchange.kind() == Exchange.Kind.QUERY)
                .forEach(exchange -> exchange.reply().findParents("trace").stream()
                        .filter(example -> !(example.has("trace_left_out") && exchange.mayHaveMetItsLimit()))
                        .forEach(counterexample ->
                                claims.add(new Claim(exchange.submission().model(), counterexample))));
        return claims;
    }

    /** Leaves the trace files in the given folder. */
    static List<Outcome> run(Workload workload, List<Exchange> record, Path traces)
            throws IOException, InterruptedException, ExecutionException {
        List<Claim> claims = List.copyOf(claims(record));
        AuditJson.writeLines(Files.createDirectories(traces).resolve(CLAIMS), claims);
        var replays = new ArrayList<Callable<Outcome>>();
        for (Claim claim : claims) {
            Path trace =
                    Files.writeString(traces.resolve(replays.size() + ".json"), AuditJson.line(claim.counterexample()));
            Path model = workload.folder().resolve(claim.model());
            replays.add(() -> new Outcome(claim.model(), "replay " + model + " " + trace, replayHere(model, trace)));
        }
        return SideBySide.call(replays);
    }

    private static Command.Output replayHere(Path model, Path trace) {
        var out = new StringWriter();
        var error = new StringWriter();
        int exitCode =
                Main.run(new PrintWriter(out), new PrintWriter(error), "replay", model.toString(), trace.toString());
        return new Command.Output(exitCode, out.toString().lines().reduce("", (_, later) -> later), error.toString());
    }
}

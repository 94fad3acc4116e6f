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
import java.util.Optional;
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

    private Replays() {}

    static Set<Claim> claims(List<Exchange> record) {
        var claims = new LinkedHashSet<Claim>();
        record.stream()
                .filter(exchange -> exchange.showsEnd() || exchange.kind() == Exchange.Kind.QUERY)
                .forEach(exchange -> exchange.reply()
                        .findParents("trace")
                        .forEach(counterexample ->
                                claims.add(new Claim(exchange.submission().model(), counterexample))));
        return claims;
    }

    /** Leaves the trace files in the given folder. */
    static List<Breach> check(Workload workload, List<Exchange> record, Path traces)
            throws IOException, InterruptedException, ExecutionException {
        Files.createDirectories(traces);
        AuditJson.writeLines(traces.resolve(CLAIMS), List.copyOf(claims(record)));
        var replays = new ArrayList<Callable<Optional<Breach>>>();
        for (Claim claim : claims(record)) {
            Path trace =
                    Files.writeString(traces.resolve(replays.size() + ".json"), AuditJson.line(claim.counterexample()));
            Path model = workload.folder().resolve(claim.model());
            replays.add(() -> judge(Command.of("replay", model, trace), replayHere(model, trace)));
        }
        return SideBySide.call(replays).stream().flatMap(Optional::stream).toList();
    }

    private static Command.Output replayHere(Path model, Path trace) {
        var out = new StringWriter();
        var error = new StringWriter();
        int exitCode =
                Main.run(new PrintWriter(out), new PrintWriter(error), "replay", model.toString(), trace.toString());
        return new Command.Output(exitCode, out.toString(), error.toString());
    }

    private static Optional<Breach> judge(Command command, Command.Output output) {
        return output.exitCode() == 0
                ? Optional.empty()
                : Optional.of(new Breach(
                        Breach.Promise.COUNTEREXAMPLE_REPLAYS,
                        String.join(" ", command.prefix()) + ": "
                                + output.error().strip()));
    }
}

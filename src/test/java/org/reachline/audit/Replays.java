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
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.reachline.cli.Main;

/**
 * Replays each distinct counterexample of a record with {@code replay}, and with further commands that take a model and
 * a trace file. There are thousands, so {@code replay} runs within this process.
 */
final class Replays {
    private static final int THREADS = Math.min(6, Runtime.getRuntime().availableProcessors());

    record Claim(String model, JsonNode counterexample) {}

    private Replays() {}

    static Set<Claim> claims(List<Exchange> record) {
        var claims = new LinkedHashSet<Claim>();
        record.stream()
                .filter(Exchange::showsEnd)
                .forEach(exchange -> exchange.reply()
                        .findParents("trace")
                        .forEach(counterexample ->
                                claims.add(new Claim(exchange.submission().model(), counterexample))));
        return claims;
    }

    /** Leaves the trace files in the given folder. */
    static List<Breach> check(Workload workload, List<Exchange> record, List<Command> furtherReplayers, Path traces)
            throws IOException, InterruptedException, ExecutionException {
        Files.createDirectories(traces);
        var replays = new ArrayList<Callable<Optional<Breach>>>();
        for (Claim claim : claims(record)) {
            Path trace =
                    Files.writeString(traces.resolve(replays.size() + ".json"), AuditJson.line(claim.counterexample()));
            Path model = workload.folder().resolve(claim.model());
            replays.add(() -> judge(Command.of("replay", model, trace), replayHere(model, trace)));
            for (Command replayer : furtherReplayers) {
                replays.add(() -> judge(replayer.with(model, trace), replayer.attempt(model, trace)));
            }
        }
        var breaches = new ArrayList<Breach>();
        try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
            for (Future<Optional<Breach>> outcome : threads.invokeAll(replays)) {
                outcome.get().ifPresent(breaches::add);
            }
        }
        return breaches;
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

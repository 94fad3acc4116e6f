package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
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

/** Replays each distinct counterexample of a record with commands that take a model and a trace file. */
final class Replays {
    private static final int PROCESSES = Math.min(6, Runtime.getRuntime().availableProcessors());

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
    static List<Breach> check(Workload workload, List<Exchange> record, List<Command> replayers, Path traces)
            throws IOException, InterruptedException, ExecutionException {
        Files.createDirectories(traces);
        var replays = new ArrayList<Callable<Optional<Breach>>>();
        for (Claim claim : claims(record)) {
            Path trace = Files.writeString(traces.resolve(replays.size() + ".json"), Json.line(claim.counterexample()));
            for (Command replayer : replayers) {
                replays.add(() -> replay(replayer.with(workload.folder().resolve(claim.model()), trace)));
            }
        }
        var breaches = new ArrayList<Breach>();
        try (ExecutorService threads = Executors.newFixedThreadPool(PROCESSES)) {
            for (Future<Optional<Breach>> outcome : threads.invokeAll(replays)) {
                outcome.get().ifPresent(breaches::add);
            }
        }
        return breaches;
    }

    private static Optional<Breach> replay(Command command) throws IOException, InterruptedException {
        Command.Output output = command.attempt();
        return output.exitCode() == 0
                ? Optional.empty()
                : Optional.of(new Breach(
                        Breach.Promise.COUNTEREXAMPLE_REPLAYS,
                        String.join(" ", command.prefix()) + ": "
                                + output.error().strip()));
    }
}

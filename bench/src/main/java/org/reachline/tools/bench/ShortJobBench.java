package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.Quantiles;
import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.check.Result;
import org.reachline.cluster.Submission;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.tools.generate.night.NightManifest;

/** Times small jobs, one a second, behind a night whose revisions belong to many owners. Use an instance once. */
public final class ShortJobBench {

    private static final Duration GIVE_UP = Duration.ofSeconds(45);

    private final NightFolder night;
    private final Setup setup;
    private final PrintWriter out;
    private final AnswerAudit audit;
    private final String library;

    private record Probe(int steps, Result result, double seconds) {}

    /** Each short job's model also declares so many modules that it does not use. */
    public ShortJobBench(Path night, int unusedModules, Setup setup, PrintWriter out) throws IOException {
        checkArgument(setup.nodes() > 0 || setup.clusterFile() != null, "give --nodes or --cluster");
        this.night = NightFolder.read(night);
        this.setup = setup;
        this.out = out;
        audit = new AnswerAudit(out);
        library = IntStream.range(0, unusedModules)
                .mapToObj(
                        "\nmodule Unused%d { place low = 1, high  transition rise : low[2, 5] -> high  transition fall : high -> low }"
                                ::formatted)
                .collect(Collectors.joining());
    }

    /** On a cluster that outlives it, it cancels what is left of the night at the end. */
    public AnswerAudit run(int jobs, FaultPlan fault) throws IOException, InterruptedException {
        checkArgument(jobs > 0, "--jobs must be at least 1");
        try (Testbed testbed = Testbed.open(setup);
                ClusterClient client = testbed.client()) {
            List<CompletableFuture<String>> backlog = new ArrayList<>();
            for (Path model : night.models(night.revisions(), NightManifest.MAIN)) {
                backlog.add(submit(client, NightFolder.ownerOf(backlog.size()), Sources.collectUpToFault(model)));
            }
            backlog.forEach(CompletableFuture::join);
            try {
                report(fault.during(testbed, out, () -> probeEachSecond(client, jobs)), client);
            } finally {
                if (setup.clusterFile() != null) {
                    backlog.forEach(job -> client.cancel(job.join()));
                }
            }
        }
        return audit;
    }

    private void report(List<Probe> probes, ClusterClient client) {
        for (Probe probe : probes) {
            String name = "a counter of " + probe.steps();
            if (probe.result() instanceof Result.Complete complete) {
                audit.answered(name, List.of(complete.states().equals(BigInteger.valueOf(probe.steps() + 1L))));
            } else {
                client.cancel(probe.result().job());
                audit.unanswered(
                        name, new CheckRun.Unanswered(probe.result().status().word(), "no answer in time"));
            }
        }
        double[] seconds = probes.stream().mapToDouble(Probe::seconds).toArray();
        out.println(probes.stream()
                .map(probe -> String.format(Locale.ROOT, "%.1f", probe.seconds()))
                .collect(Collectors.joining(" ", "Seconds for each job: ", "")));
        out.println(String.format(
                Locale.ROOT,
                "%d short jobs: median %.2f s, p90 %.2f s, p99 %.2f s, longest %.2f s; %d tasks still wait; %s",
                seconds.length,
                Quantiles.median().compute(seconds),
                Quantiles.percentiles().index(90).compute(seconds),
                Quantiles.percentiles().index(99).compute(seconds),
                Doubles.max(seconds),
                client.status().backlog().queuedTasks(),
                audit.describe()));
    }

    private List<Probe> probeEachSecond(ClusterClient client, int jobs) throws InterruptedException {
        List<CompletableFuture<Probe>> probes = new ArrayList<>();
        while (probes.size() < jobs) {
            int steps = probes.size() + 1;
            probes.add(CompletableFuture.supplyAsync(() -> probe(client, steps), Thread::startVirtualThread));
            Thread.sleep(Duration.ofSeconds(1));
        }
        return probes.stream().map(CompletableFuture::join).toList();
    }

    /** Each has an owner and a model of its own. */
    private Probe probe(ClusterClient client, int steps) {
        String model = "module M { place todo = %d, made  transition make : todo -> made }".formatted(steps)
                + " configuration C { instance m : M }" + library;
        long startNanos = System.nanoTime();
        String job = submit(client, "guest-" + steps, new Sources("m.tnces", Map.of("m.tnces", model.getBytes(UTF_8))))
                .join();
        Result result;
        do {
            result = client.result(job, Duration.ofSeconds(2));
        } while (result instanceof Result.Pending && System.nanoTime() - startNanos < GIVE_UP.toNanos());
        return new Probe(steps, result, (System.nanoTime() - startNanos) / 1e9);
    }

    private static CompletableFuture<String> submit(ClusterClient client, String owner, Sources sources) {
        return client.submit(JobSpec.of(
                new Submission(UUID.randomUUID().toString(), owner, sources.main(), sources, CheckOptions.DEFAULT)));
    }
}

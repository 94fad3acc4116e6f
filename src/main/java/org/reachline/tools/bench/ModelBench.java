package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.reachline.tools.bench.CheckRun.Answered;

/** Times the explicit exploration of one model, in turn with LTSmin where that can run. Use an instance once. */
public final class ModelBench {
    private final Path model;
    private final String name;
    private final Setup setup;
    private final SavedAnswers saved;
    private final PrintWriter out;
    private final AnswerAudit audit;
    private final List<Trial> trials = new ArrayList<>();
    private final List<Double> peerSeconds = new ArrayList<>();

    private record Trial(Answered job, Usage usage) {}

    public ModelBench(Path model, Setup setup, SavedAnswers saved, PrintWriter out) {
        this.model = model;
        this.name = String.valueOf(model.getFileName());
        this.setup = setup;
        this.saved = saved;
        this.out = out;
        this.audit = new AnswerAudit(out);
    }

    /** Runs each tool {@code repeats} times and reports the median runs. */
    public AnswerAudit run(int repeats, boolean withPeer, FaultPlan fault) throws IOException, InterruptedException {
        checkArgument(repeats > 0, "--repeats must be at least 1");
        Optional<Ltsmin> peer = withPeer ? findPeer() : Optional.empty();
        for (int repeat = 0; repeat < repeats; repeat++) {
            CheckRun run;
            try (Testbed testbed = Testbed.open(setup)) {
                run = fault.during(testbed, out, () -> testbed.check(List.of(model), false));
            }
            out.println("Reachline: " + run.usage().describe());
            switch (run.jobs().getFirst()) {
                case CheckRun.Unanswered unanswered -> audit.unanswered(name, unanswered);
                case Answered answered -> {
                    trials.add(new Trial(answered, run.usage()));
                    compare(answered.answer(), peer);
                }
            }
        }
        out.println(name + ": " + (trials.isEmpty() ? "" : describeMedian() + "; ") + audit.describe());
        return audit;
    }

    private Optional<Ltsmin> findPeer() {
        if (setup.clusterFile() != null) {
            out.println("LTSmin is left out: it cannot run on the cluster's machines");
            return Optional.empty();
        }
        Integer threads = setup.threads();
        int cores = threads == null ? Runtime.getRuntime().availableProcessors() : threads * Math.max(1, setup.nodes());
        Ltsmin peer = new Ltsmin(setup.nodes() > 0, cores);
        Optional<String> obstacle = peer.obstacle(model);
        obstacle.ifPresent(out::println);
        return obstacle.isPresent() ? Optional.empty() : Optional.of(peer);
    }

    private void compare(ComparedAnswer answer, Optional<Ltsmin> peer) throws IOException {
        List<Boolean> agreements = new ArrayList<>();
        saved.agreement(name, answer).ifPresent(agreements::add);
        if (peer.isPresent()) {
            Ltsmin.Run run = peer.get().explore(model, answer.states().longValueExact());
            out.println(peer.get().name() + ": " + run.usage().describe());
            peerSeconds.add(run.usage().wallSeconds());
            agreements.add(run.agreesWith(answer));
        }
        audit.answered(name, agreements);
        saved.offer(name, answer, "no-reuse");
    }

    private String describeMedian() {
        trials.sort(Comparator.comparingDouble(trial -> trial.usage().wallSeconds()));
        Trial median = trials.get(trials.size() / 2);
        ComparedAnswer answer = median.job().answer();
        Usage usage = median.usage();
        double states = answer.states().doubleValue();
        List<String> figures = new ArrayList<>(List.of(answer.states() + " states", usage.describe()));
        figures.add(figure(states / usage.wallSeconds() / 1e6, "M states/s"));
        usage.peakResidentBytes()
                .ifPresent(bytes -> figures.add(figure((double) bytes / states, "resident bytes a state")));
        BigInteger edges = answer.edges();
        if (edges != null && edges.signum() > 0) {
            figures.add(figure((double) median.job().work().bytesSent() / edges.doubleValue(), "bytes sent an edge"));
        }
        if (median.job().work().resumedStates() > 0) {
            figures.add(median.job().work().resumedStates() + " resumed from a checkpoint");
        }
        if (!peerSeconds.isEmpty()) {
            Collections.sort(peerSeconds);
            figures.add(
                    figure(peerSeconds.get(peerSeconds.size() / 2) / usage.wallSeconds(), "times as fast as LTSmin"));
        }
        return String.join(", ", figures);
    }

    private static String figure(double value, String unit) {
        return String.format(Locale.ROOT, "%.2f %s", value, unit);
    }
}

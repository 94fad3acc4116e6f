package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.reachline.tools.bench.CheckRun.Answered;

/** Times the check of one model, in turn with the peers that can run it. Use an instance once. */
public final class ModelBench {
    private final Path model;
    private final String name;
    private final Setup setup;
    private final SavedAnswers saved;
    private final PrintWriter out;
    private final AnswerAudit audit;
    private final List<Trial> trials = new ArrayList<>();
    private final List<PeerRuns> peers = new ArrayList<>();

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
    public AnswerAudit run(int repeats, boolean reuse, PeerPlan plan, FaultPlan fault)
            throws IOException, InterruptedException {
        checkArgument(repeats > 0, "--repeats must be at least 1");
        checkArgument(Files.exists(model), "%s: no such file", model);
        peers.addAll(peersOf(plan));
        for (int repeat = 0; repeat < repeats; repeat++) {
            CheckRun run;
            try (Testbed testbed = Testbed.open(setup)) {
                run = fault.during(testbed, out, () -> testbed.check(List.of(model), reuse));
            }
            out.println("Reachline: " + run.usage().describe());
            switch (run.jobs().getFirst()) {
                case CheckRun.Unanswered unanswered -> audit.unanswered(name, unanswered);
                case Answered answered -> {
                    trials.add(new Trial(answered, run.usage()));
                    compare(answered.answer());
                    saved.offer(name, answered.answer(), reuse ? "cold" : "no-reuse");
                }
            }
        }
        out.println(name + ": " + (trials.isEmpty() ? "" : describeMedian(reuse) + "; ") + audit.describe());
        return audit;
    }

    private List<PeerRuns> peersOf(PeerPlan plan) {
        if (setup.clusterFile() != null) {
            plan.checkers(setup)
                    .forEach(
                            peer -> out.println(peer.name() + " is left out: it cannot run on the cluster's machines"));
            return List.of();
        }
        return plan.checkers(setup).stream()
                .map(peer -> new PeerRuns(peer, plan.limitSeconds(), out))
                .toList();
    }

    private void compare(ComparedAnswer answer) throws IOException {
        List<Boolean> agreements = new ArrayList<>();
        saved.agreement(name, answer).ifPresent(agreements::add);
        for (PeerRuns peer : peers) {
            peer.run(model, answer).ifPresent(agreements::add);
        }
        audit.answered(name, agreements);
    }

    private String describeMedian(boolean reuse) {
        trials.sort(Comparator.comparingDouble(trial -> trial.usage().wallSeconds()));
        Trial median = trials.get(trials.size() / 2);
        ComparedAnswer answer = median.job().answer();
        Usage usage = median.usage();
        double states = answer.states().doubleValue();
        List<String> figures = new ArrayList<>(List.of(answer.states() + " states", usage.describe()));
        if (!reuse) {
            figures.add(figure(states / usage.wallSeconds() / 1e6, "M states/s"));
            usage.peakResidentBytes()
                    .ifPresent(bytes -> figures.add(figure((double) bytes / states, "resident bytes a state")));
        }
        BigInteger edges = answer.edges();
        if (edges != null && edges.signum() > 0) {
            figures.add(figure((double) median.job().work().bytesSent() / edges.doubleValue(), "bytes sent an edge"));
        }
        if (median.job().work().resumedStates() > 0) {
            figures.add(median.job().work().resumedStates() + " resumed from a checkpoint");
        }
        peers.forEach(peer -> peer.compare(usage.wallSeconds()).ifPresent(figures::add));
        return String.join(", ", figures);
    }

    private static String figure(double value, String unit) {
        return String.format(Locale.ROOT, "%.2f %s", value, unit);
    }
}

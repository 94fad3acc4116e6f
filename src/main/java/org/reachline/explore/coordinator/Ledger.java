package org.reachline.explore.coordinator;

import static com.google.common.base.Preconditions.checkState;

import java.math.BigInteger;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.reachline.explore.message.Counts;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Order;
import org.reachline.explore.message.Slice;
import org.reachline.graph.Tally;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.task.Goal;
import org.reachline.task.NoVerdictException;
import org.reachline.task.Outcome;
import org.reachline.task.Progress;
import org.reachline.task.Share;
import org.reachline.task.Witness;
import org.reachline.task.Work;

/** What the coordinator knows of a run since it last started from a checkpoint, or from nothing. Used by its thread. */
final class Ledger {
    private final Manifest base;
    private final Map<Long, Integer> keepers = new HashMap<>();
    private final Map<Goal, Note.Found> findings = new LinkedHashMap<>();
    private List<Tally> tallies;
    private Counts counts = Counts.NONE;

    Ledger(Manifest base, List<Order.Adoption> adoptions) {
        this.base = base;
        tallies = base.tallies();
        adoptions.forEach(adoption -> keepers.put(adoption.segment().number(), adoption.keeper()));
        base.findings().forEach(found -> findings.put(found.goal(), found));
    }

    byte[] encoding() {
        return base.encoding();
    }

    Counts counts() {
        return counts;
    }

    void record(Message.Report report) {
        counts = report.counts();
        tallies = Message.Report.sum(base.tallies(), report.tallies());
        report.notesOf(Note.Found.class).forEach(found -> findings.putIfAbsent(found.goal(), found));
    }

    int keeperOf(long segment) {
        return keepers.getOrDefault(segment, Slice.writerOf(segment));
    }

    /** Returns the state that was first found for each goal. */
    List<Note.Found> findings() {
        return List.copyOf(findings.values());
    }

    /** Returns the first deadlock or violation. */
    Optional<Note.Found> firstFault() {
        return findings.values().stream()
                .filter(found -> found.goal().kind() != Goal.Kind.EXIT)
                .findFirst();
    }

    Progress progress() {
        long states = expanded() + counts.frontier();
        int usefulCores = Math.clamp(counts.frontier() / 1_024, 1, 1_024);
        return new Progress(
                states, counts.frontier(), Progress.Phase.SEARCHING, expanded() / 1_500, usefulCores, states * 12);
    }

    private long expanded() {
        return tallies.stream().mapToLong(Tally::states).sum();
    }

    void requireWithin(long maxStates) {
        if (tallies.stream().anyMatch(tally -> tally.states() > maxStates)) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.STATE_LIMIT,
                    "more than " + maxStates + " states, the limit that --max-states sets");
        }
    }

    /** Asserts, at a consistent cut, that each visited state is either expanded or queued. */
    void requireBalanced() {
        checkState(
                counts.drained() && counts.visited() == expanded() + counts.frontier(),
                "the counts do not add up: %s with %s expanded",
                counts,
                expanded());
    }

    /** Returns the manifest of this cut, still without its segments. */
    Manifest cut(List<Note.Unexpanded> unexpanded, int ownerBits, boolean handedOver) {
        return new Manifest(
                encoding(),
                List.of(),
                List.of(),
                unexpanded,
                tallies,
                findings(),
                resumedStates(),
                bytesSent(),
                ownerBits,
                handedOver);
    }

    private long resumedStates() {
        return base.handedOver() ? base.resumedStates() : base.states();
    }

    private long bytesSent() {
        return base.bytesSent() + counts.bytesSent();
    }

    Outcome outcome(Model model, boolean complete, List<Witness> witnesses) {
        List<Share> shares = IntStream.range(0, complete ? tallies.size() : 0)
                .mapToObj(index -> share(model.configurations().get(index), tallies.get(index)))
                .toList();
        return new Outcome(complete, shares, witnesses, new Work(expanded(), 0, 0, 0, resumedStates(), bytesSent()));
    }

    private static Share share(Configuration configuration, Tally tally) {
        BitSet fired = BitSet.valueOf(tally.fired());
        List<Integer> neverFired = IntStream.range(
                        0, configuration.transitions().size())
                .filter(transition -> !fired.get(transition))
                .boxed()
                .toList();
        return new Share(
                BigInteger.valueOf(tally.states()), BigInteger.valueOf(tally.edges()), neverFired, tally.switchOnly());
    }
}

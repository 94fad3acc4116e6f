package org.reachline.model.canonical;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.MapMaker;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.ReactionNames;
import org.reachline.model.canonical.TaskOrder.NetOrder;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;

/**
 * A task with no names and in canonical order, and the way back. Immutable.
 *
 * <p>The bytes are the whole task, and engines run what they {@link #decode} from them. So equal bytes always mean
 * equal answers, however poor the labelling was.
 */
public final class CanonicalTask {
    /** The driver, the store and each method all decode the same task. They share one copy for as long as any holds it. */
    private static final Map<HashCode, Task> DECODED =
            new MapMaker().weakValues().makeMap();

    private final Task task;
    private final Model model;
    private final TaskOrder order;
    private final ClaimWriter claimWriter;
    private final byte[] bytes;

    /** Takes the claims in the original order. */
    private CanonicalTask(Task task, TaskOrder order, List<ClaimBytes> claims) {
        this.task = task;
        model = task.model();
        this.order = order;
        claimWriter = new ClaimWriter(order);
        bytes = new TaskBytes(TaskWriter.write(task, order), order.claims().reorder(claims)).whole();
    }

    /** Claims tell equal instances apart, as invariants do. */
    public static CanonicalTask of(Task task) {
        TaskOrder order = TaskGraph.order(task);
        return new CanonicalTask(task, order, claimsOf(task, order));
    }

    private static List<ClaimBytes> claimsOf(Task task, TaskOrder order) {
        return task.claims().stream().map(new ClaimWriter(order)::write).toList();
    }

    /**
     * Gives the claims no say in the order of the model. So the bytes begin with those of the task without claims, and each
     * claim's bytes are the same whichever others it has beside it.
     */
    public static CanonicalTask withClaimsApart(Task task) {
        return apart(task, TaskGraph.order(task.withClaims(List.of())));
    }

    /** Returns the same task with other claims, which have no say in its order. */
    public CanonicalTask asking(List<Claim> claims) {
        return apart(task.withClaims(claims), order);
    }

    private static CanonicalTask apart(Task task, TaskOrder plain) {
        List<ClaimBytes> claims = claimsOf(task, plain);
        Permutation sorted = Permutation.of(IntStream.range(0, claims.size())
                .boxed()
                .sorted(Comparator.comparing(index -> claims.get(index).own(), Arrays::compare))
                .mapToInt(index -> index)
                .toArray());
        return new CanonicalTask(
                task,
                new TaskOrder(
                        plain.configurations(),
                        plain.switches(),
                        sorted,
                        plain.nets(),
                        plain.symmetric(),
                        plain.steps()),
                claims);
    }

    /** Returns the task that some canonical bytes are. Each instance's places, and its transitions, are adjacent. */
    public static Task decode(byte[] bytes) {
        HashCode digest = Hashing.sha256().hashBytes(bytes);
        Task known = DECODED.get(digest);
        if (known != null) {
            return known;
        }
        Task read = TaskReader.read(bytes);
        return requireNonNullElse(DECODED.putIfAbsent(digest, read), read);
    }

    /** Returns the bytes, which must not be changed. */
    public byte[] bytes() {
        return bytes;
    }

    /** Whether it has interchangeable parts, so that the order of the original has chosen among several numberings. */
    public boolean isSymmetric() {
        return order.symmetric();
    }

    /** Returns about how many vertices and edges were looked at to find its order. */
    public long orderingSteps() {
        return order.steps();
    }

    /** Returns a claim about the original task in this order, so that equal bytes mean the same claim. */
    public byte[] bytesOf(Claim claim) {
        return claimWriter.write(claim).own();
    }

    /** Turns an outcome of the decoded task into one of the original task. */
    public Outcome restore(Outcome outcome) {
        List<Share> shares = new ArrayList<>();
        for (int original = 0; original < outcome.shares().size(); original++) {
            Share share = outcome.shares().get(decodedIndex(original));
            List<Integer> neverFired = restoreTransitions(original, share.neverFired());
            shares.add(new Share(share.states(), share.edges(), neverFired, share.switchOnly()));
        }
        return new Outcome(
                outcome.complete(),
                shares,
                outcome.witnesses().stream().map(this::restore).toList(),
                outcome.work(),
                IntStream.range(0, outcome.verdicts().size())
                        .mapToObj(original ->
                                outcome.verdicts().get(order.claims().canonical(original)))
                        .map(verdict -> verdict.mapTrace(
                                order.configurations()::original,
                                (entry, moves) -> restore(order.configurations().original(entry), moves)))
                        .toList(),
                outcome.knowsTimeLocks());
    }

    /** Takes one item for each of the original task's claims, and returns them in the decoded task's order. */
    public <T> List<T> inOrderOfClaims(List<T> items) {
        return order.claims().reorder(items);
    }

    /** Returns the index that an original configuration has in the decoded task. */
    public int decodedIndex(int configuration) {
        return order.configurations().canonical(configuration);
    }

    /** Returns the original indexes of the decoded task's parts. Its arrays must not be changed. */
    public CanonicalNumbering numbering() {
        List<NetOrder> nets = order.configurations().reorder(order.nets());
        return new CanonicalNumbering(
                order.configurations().originals(),
                nets.stream().map(net -> net.places().originals()).toArray(int[][]::new),
                nets.stream().map(net -> net.transitions().originals()).toArray(int[][]::new),
                order.switches().originals());
    }

    /** Turns transitions of the decoded task into those of an original configuration, ascending. */
    public List<Integer> restoreTransitions(int configuration, List<Integer> transitions) {
        return order.nets().get(configuration).transitions().originalsOf(transitions);
    }

    /** Replaces the decoded task's names in a text by the original ones. */
    public String restoreNames(String text) {
        return Placeholder.replaceAll(text, this::originalName);
    }

    /** Returns the original instances of an original configuration, by their paths in the decoded task. */
    public Map<String, Instance> instancesByDecodedPath(int configuration) {
        Map<String, Instance> byPath = new HashMap<>();
        for (Instance instance : order.nets().get(configuration).instances()) {
            byPath.put(
                    Placeholder.INSTANCE.of(order.configurations().canonical(configuration), byPath.size()), instance);
        }
        return byPath;
    }

    /** Turns a witness of the decoded task into one of the original task. */
    public Witness restore(Witness witness) {
        if (witness.entry() == Witness.UNKNOWN_ENTRY) {
            return Witness.untraced(restore(witness.goal()), witness.path());
        }
        int entry = order.configurations().original(witness.entry());
        return new Witness(restore(witness.goal()), entry, restore(entry, witness.moves()), witness.path());
    }

    /** Takes moves of the decoded task that start in an original configuration. */
    private List<Move> restore(int start, List<Move> decoded) {
        int current = start;
        List<Move> moves = new ArrayList<>();
        for (Move move : decoded) {
            switch (move) {
                case Move.Fire fire ->
                    moves.add(new Move.Fire(fire.delay(), restoreTransitions(current, fire.transitions())));
                case Move.Reconfigure change -> {
                    int index = order.switches().original(change.switchIndex());
                    moves.add(new Move.Reconfigure(change.delay(), index));
                    current = model.switches().get(index).target();
                }
            }
        }
        return moves;
    }

    /** Turns a goal of the decoded task into one of the original task. */
    public Goal restore(Goal goal) {
        int configuration = order.configurations().original(goal.configuration());
        int index = switch (goal.kind()) {
            case DEADLOCK, STANDSTILL, TIME_LOCK -> 0;
            case INVARIANT -> order.nets().get(configuration).invariants().original(goal.index());
            case EXIT -> order.switches().original(goal.index());
        };
        return new Goal(goal.kind(), configuration, index);
    }

    private String originalName(Placeholder kind, int canonicalConfiguration, int index) {
        int original = order.configurations().original(canonicalConfiguration);
        Configuration configuration = model.configurations().get(original);
        NetOrder net = order.nets().get(original);
        return switch (kind) {
            case CONFIGURATION -> configuration.name();
            case PLACE ->
                ReactionNames.spelled(
                        configuration.places().get(net.places().original(index)).name());
            case TRANSITION ->
                ReactionNames.spelled(configuration
                        .transitions()
                        .get(net.transitions().original(index))
                        .name());
            case INVARIANT ->
                configuration.invariants().get(net.invariants().original(index)).name();
            case INSTANCE -> net.instances().get(index).path();
            case SWITCH ->
                model.switches().get(order.switches().original(index)).name();
        };
    }
}

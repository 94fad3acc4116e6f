package org.reachline.check.deciding;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.graph.Traverser;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.check.Answer;
import org.reachline.check.Source;
import org.reachline.check.TaskRun;
import org.reachline.decide.Board;
import org.reachline.decide.Decider;
import org.reachline.decide.Decisions;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.decide.Ruling;
import org.reachline.explore.Assignment;
import org.reachline.model.Model;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Work;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Release;
import org.reachline.platform.store.Store;
import org.reachline.proof.Ladder;
import org.reachline.walk.WalkDecider;

/** Some deciders, which run in their order, with the store and the memory of one process. Thread-safe. */
public final class Deciders {
    /** The cheapest come first. */
    public static final List<Decider> STANDARD =
            List.of(Deciders::passUnconnectedConfigurations, WalkDecider.FIRST, new Ladder(WalkDecider.LONGER));

    private static final String STORED = "the stored verdicts of a model";

    /** The kinds of stored value. */
    private static final String DECISIONS = "decisions";

    private static final String CONTRADICTION = "contradicted decisions";

    private static final String GENERATION = "generation of proofs";
    private static final String CUT_OFF = "cut-off decisions";

    /** A later check may have more cores, so a cut-off is not final. */
    private static final Duration CUT_OFF_REMEMBERED = Duration.ofDays(1);

    /** In processor time. The proofs of a large line find a verdict at least every 3 s (journal/deciders-beside-a-count.md). */
    private static final Duration LEAST_FRUITLESS_WORK = Duration.ofSeconds(5);

    /** A factory line is decided within this. Proofs that find a verdict only now and then would take most cores from the count beside them. */
    private static final Duration MOST_TRIAL_WORK = Duration.ofSeconds(20);

    record CutOff(long epochMillis, Decisions decisions) {}

    /** The deciders' last word, and its processor time with that of the proofs which they reused. */
    record Whole(long cpuMillis, Decisions decisions) {}

    private final List<Decider> inOrder;
    private final Store store;
    private final MemoryPool memory;

    public Deciders(List<Decider> inOrder, Store store, MemoryPool memory) {
        this.inOrder = inOrder;
        this.store = store;
        this.memory = memory;
    }

    /**
     * Returns all that the deciders have found of the same model before, wherever its files stood, if they ran to their ends. Of a model
     * with a {@link #noteContradiction contradiction} it returns only the runs noted there. May block.
     */
    public Optional<Answer> stored(ParsedModel model, CheckOptions options) {
        return options.reuse() ? stored(ModelBytes.of(model)) : Optional.empty();
    }

    /** Does the same for a caller that has the model's {@link ModelBytes bytes}, and may reuse. */
    public Optional<Answer> stored(byte[] identity) {
        return stored(identity, this::generation);
    }

    private Optional<Answer> stored(byte[] identity, Supplier<byte[]> generation) {
        return OptionalWork.attempt(
                STORED,
                () -> store.get(keyOf(CONTRADICTION, identity))
                        .map(value -> new Whole(0, Cbor.read(value, Decisions.class)))
                        .or(() -> store.get(keyOf(DECISIONS, generation.get(), identity))
                                .map(value -> Cbor.read(value, Whole.class)))
                        .map(whole ->
                                Answer.of(whole.decisions(), Source.STORED).withWork(Work.saving(whole.cpuMillis()))));
    }

    /**
     * Notes that a proof or a count of this model was wrong. Later checks count it, since the deciders may give that proof again, and
     * take the runs, since the count may be stored. Other models may share any of its proofs, so a new generation of stored proofs and decisions begins. May block.
     */
    public void noteContradiction(ParsedModel model, Decisions runs) {
        var _ = OptionalWork.run(STORED, () -> {
            var _ = store.put(keyOf(CONTRADICTION, ModelBytes.of(model)), Cbor.write(runs));
            store.update(
                    keyOf(GENERATION),
                    _ -> Longs.toByteArray(ThreadLocalRandom.current().nextLong()));
        });
    }

    /** Whether any model has a {@link #noteContradiction contradiction}. May block. */
    public boolean knowOfContradictions() {
        return OptionalWork.attempt(STORED, () -> store.getLatest(keyOf(GENERATION)))
                .isPresent();
    }

    private byte[] generation() {
        return store.getLatest(keyOf(GENERATION)).orElseGet(() -> new byte[Long.BYTES]);
    }

    /** Notes what was known of a faulty model when its other verdicts had had their time. May block. */
    public void rememberCutOff(ParsedModel model, Decisions known) {
        var _ = OptionalWork.run(
                STORED,
                () -> store.update(
                        keyOf(CUT_OFF, generation(), ModelBytes.of(model)),
                        _ -> Cbor.write(new CutOff(System.currentTimeMillis(), known))));
    }

    /** Returns what {@link #rememberCutOff} has noted within the last day. May block. */
    public Optional<Decisions> earlierCutOff(ParsedModel model) {
        return OptionalWork.attempt(
                STORED,
                () -> store.getLatest(keyOf(CUT_OFF, generation(), ModelBytes.of(model)))
                        .map(value -> Cbor.read(value, CutOff.class))
                        .filter(entry -> Math.abs(System.currentTimeMillis() - entry.epochMillis)
                                < CUT_OFF_REMEMBERED.toMillis())
                        .map(CutOff::decisions));
    }

    /** Whether a task is theirs. */
    public static boolean take(byte[] task) {
        return ModelBytes.isModel(task) || WalkOrder.isOne(task);
    }

    /** Starts on a {@link WalkOrder} or on a model's {@link ModelBytes bytes}, on a thread of the executor. It uses the threads of its group's first member.
     * With {@link CheckOptions#failFast} it only walks, and with {@link CheckOptions#verdictsOnly} it ends once it stops finding verdicts. */
    public TaskRun start(byte[] task, CheckOptions options, List<Assignment.Member> members, Executor threads) {
        Optional<WalkOrder> order = Optional.of(task).filter(WalkOrder::isOne).map(WalkOrder::read);
        byte[] model = order.map(WalkOrder::model).orElse(task);
        Supplier<byte[]> generation = Suppliers.memoize(this::generation);
        DecidingRun run = new DecidingRun(
                options.failFast() ? onlyWalks(order) : inOrder,
                options.reuse() ? store : Store.NONE,
                generation,
                memory,
                members);
        if (options.verdictsOnly()) {
            run.giveUpWhenFruitless(LEAST_FRUITLESS_WORK, MOST_TRIAL_WORK);
        }
        threads.execute(() ->
                run.complete(() -> JobBudget.ofTask(model).call(() -> answer(model, options, generation, run))));
        return run;
    }

    private List<Decider> onlyWalks(Optional<WalkOrder> order) {
        return inOrder.contains(WalkDecider.FIRST)
                ? order.map(WalkOrder::deciders).orElse(List.of(WalkDecider.BRIEF))
                : List.of();
    }

    private Answer answer(byte[] identity, CheckOptions options, Supplier<byte[]> generation, DecidingRun run) {
        ParsedModel model = ModelBytes.read(identity);
        if (!options.reuse()) {
            return Answer.of(run.decide(new ModelQuestions(model)), Source.PROVED);
        }
        return stored(identity, generation).orElseGet(() -> {
            Decisions found = run.decide(new ModelQuestions(model));
            if (run.isWhole()) {
                Whole whole = new Whole(run.progress().cpuMillis() + run.savedMillis(), found);
                var _ = OptionalWork.run(
                        STORED, () -> store.put(keyOf(DECISIONS, generation.get(), identity), Cbor.write(whole)));
            }
            return Answer.of(found, Source.PROVED).withWork(Work.saving(run.savedMillis()));
        });
    }

    /** Another build may read the bytes otherwise, decide more, or have mended a wrong proof. */
    private static byte[] keyOf(String kind, byte[]... parts) {
        return Bytes.concat((kind + " of " + Release.version() + "\n").getBytes(UTF_8), Bytes.concat(parts));
    }

    private static void passUnconnectedConfigurations(Board board, Resources unused) {
        Model model = board.questions().model();
        List<List<Integer>> switches = model.switchesBySource();
        Set<Integer> connected = ImmutableSet.copyOf(Traverser.<Integer>forGraph(source -> Lists.transform(
                        switches.get(source),
                        index -> model.switches().get(index).target()))
                .breadthFirst(model.initial()));
        IntStream.range(0, switches.size())
                .filter(index -> !connected.contains(index))
                .forEach(index ->
                        board.pass(new Question.NeverEntered(index), new Ruling.Passed("no switch leads there")));
    }
}

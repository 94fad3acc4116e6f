package org.reachline.decide;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongBinaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClaimScope;
import org.reachline.model.Move;
import org.reachline.platform.failure.Defects;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * Collects what is known of one model's {@link ModelQuestions}, from any number of deciders. Thread-safe.
 *
 * <p>All that is posted is final, and users may see it at once. So a pass that rests on a guess is posted only when the guess is
 * proved, and none rests on a partial search. The methods that begin with {@code saw} take only what a real run of the whole model
 * has shown. If a proof and a real run contradict each other, the run stands, and the board drops all proofs.
 */
public final class Board {
    private final ModelQuestions questions;
    private final Interpreter interpreter;
    private final Set<Question> asked;
    private final Runnable onChange;
    private final Map<Question, Ruling> rulings = new HashMap<>();

    /** By configuration: the transitions that a run has fired, those that none can, and the places that are bounded. */
    private final List<BitSet> fired;

    private final List<BitSet> neverFiring;
    private final List<BitSet> bounded;

    /** By property, the extremes that runs have met. */
    private final Map<Integer, Long> largestSeen = new HashMap<>();

    private final Map<Integer, Long> smallestSeen = new HashMap<>();

    /** By configuration, the instances whose proofs were taken from the store, and those that were proved anew. */
    private final SetMultimap<Integer, String> reused = TreeMultimap.create();

    private final SetMultimap<Integer, String> rebuilt = TreeMultimap.create();

    private boolean hasFinding;
    private boolean contradicted;

    public Board(ModelQuestions questions) {
        this(questions, () -> {});
    }

    /** @param onChange runs after each new ruling, on the thread that has posted it and under the board's lock. It must not wait. */
    public Board(ModelQuestions questions, Runnable onChange) {
        this.questions = questions;
        this.onChange = onChange;
        interpreter = new Interpreter(questions.model());
        asked = new LinkedHashSet<>(questions.all());
        fired = oneSetPerConfiguration();
        neverFiring = oneSetPerConfiguration();
        bounded = oneSetPerConfiguration();
        rulings.put(new Question.NeverEntered(questions.model().initial()), new Ruling.Seen());
    }

    private List<BitSet> oneSetPerConfiguration() {
        return Stream.generate(BitSet::new)
                .limit(questions.model().configurations().size())
                .toList();
    }

    public ModelQuestions questions() {
        return questions;
    }

    /** Returns the model's interpreter. Those who share it index each configuration only once. */
    public Interpreter interpreter() {
        return interpreter;
    }

    /** Returns the open questions, in their order. None is about a configuration that is proved never to be entered. */
    public synchronized List<Question> open() {
        return asked.stream().filter(this::isOpen).toList();
    }

    public synchronized boolean isOpen(Question question) {
        return asked.contains(question) && !rulings.containsKey(question) && !isMoot(question);
    }

    private boolean isMoot(Question question) {
        return switch (question) {
            case Question.Local local -> isNeverEntered(local.configuration());
            case Question.PropertyHolds(int index) -> isNeverJudged(index);
            case Question.NeverTriggered(int index) -> isNeverJudged(index);
        };
    }

    private boolean isNeverJudged(int property) {
        ClaimScope scope = questions.claim(property).scope();
        return scope.isLocal()
                && IntStream.range(0, fired.size()).filter(scope::judges).allMatch(this::isNeverEntered);
    }

    public synchronized boolean isNeverEntered(int configuration) {
        return rulings.get(new Question.NeverEntered(configuration)) instanceof Ruling.Passed;
    }

    public synchronized boolean isEntered(int configuration) {
        return rulings.get(new Question.NeverEntered(configuration)) instanceof Ruling.Seen;
    }

    public synchronized Optional<Ruling> ruling(Question question) {
        return Optional.ofNullable(rulings.get(question));
    }

    /** Whether no {@link ModelQuestions#isRequired required} question is open. */
    public synchronized boolean isDecided() {
        return asked.stream().noneMatch(question -> questions.isRequired(question) && isOpen(question));
    }

    /** Whether a run has shown that the model is at fault. */
    public synchronized boolean hasFinding() {
        return hasFinding;
    }

    /** Whether a decider has shown a defect, so that no proof is trusted. */
    public synchronized boolean isContradicted() {
        return contradicted;
    }

    /** Posts a proof. A second one can only tighten the bounds. A question that is not asked is ignored. */
    public synchronized void pass(Question question, Ruling.Passed proof) {
        if (contradicted) {
            return;
        }
        switch (rulings.get(question)) {
            case null -> rule(question, proof);
            case Ruling.Passed first ->
                rulings.put(
                        question,
                        new Ruling.Passed(
                                first.provedBy(),
                                tighter(first.atMost(), proof.atMost(), Math::min),
                                tighter(first.atLeast(), proof.atLeast(), Math::max)));
            case Ruling.Failed _, Ruling.Seen _ -> contradict(question);
        }
        if (question instanceof Question.PropertyHolds(int index)) {
            checkBounds(index);
        }
    }

    private static @Nullable Long tighter(@Nullable Long one, @Nullable Long other, LongBinaryOperator pick) {
        if (one == null || other == null) {
            return one == null ? other : one;
        }
        return pick.applyAsLong(one, other);
    }

    /**
     * Replays a failure on the caller's thread, and then posts it. A shorter run replaces a longer one. What it enters
     * and fires counts as seen.
     *
     * @throws IllegalStateException if the run does not show the failure, which is a defect of the caller
     */
    public void fail(Question question, Ruling.Failed failure) {
        if (!asked.contains(question)) {
            return;
        }
        new FailureReplay(questions, interpreter, failure).verify(question);
        synchronized (this) {
            sawRun(failure.moves());
            if (!(rulings.get(question) instanceof Ruling.Failed earlier)
                    || failure.moves().size() < earlier.moves().size()) {
                hasFinding |= questions.isFindingIfFailed(question);
                refute(question, failure);
            }
        }
    }

    private void sawRun(List<Move> moves) {
        int configuration = questions.model().initial();
        for (Move move : moves) {
            switch (move) {
                case Move.Fire step -> step.transitions().forEach(fired.get(configuration)::set);
                case Move.Reconfigure change -> {
                    configuration = questions
                            .model()
                            .switches()
                            .get(change.switchIndex())
                            .target();
                    sawEntered(configuration);
                }
            }
        }
        IntStream.range(0, fired.size()).forEach(this::checkFirings);
    }

    public synchronized void sawEntered(int configuration) {
        see(new Question.NeverEntered(configuration));
    }

    /** A run has met the trigger of a property, or the premise of its {@code implies}, where the property is judged. */
    public synchronized void sawTrigger(int property) {
        see(new Question.NeverTriggered(property));
    }

    /** A wait of a {@code leads to} has ended with the response after this time, or the sum of a {@code bound} has had this value. */
    public synchronized void sawValue(int property, long value) {
        sawTrigger(property);
        largestSeen.merge(property, value, Math::max);
        smallestSeen.merge(property, value, Math::min);
        checkBounds(property);
    }

    public synchronized OptionalLong largestSeen(int property) {
        return Stream.ofNullable(largestSeen.get(property))
                .mapToLong(Long::longValue)
                .findAny();
    }

    public synchronized OptionalLong smallestSeen(int property) {
        return Stream.ofNullable(smallestSeen.get(property))
                .mapToLong(Long::longValue)
                .findAny();
    }

    public synchronized void sawFire(int configuration, BitSet transitions) {
        fired.get(configuration).or(transitions);
        checkFirings(configuration);
    }

    /** Posts the proof that some transitions fire in no state of a configuration. */
    public synchronized void provedNeverToFire(int configuration, BitSet transitions) {
        if (!contradicted) {
            neverFiring.get(configuration).or(transitions);
            checkFirings(configuration);
        }
    }

    public synchronized BitSet fired(int configuration) {
        return (BitSet) fired.get(configuration).clone();
    }

    public synchronized BitSet neverFiring(int configuration) {
        return (BitSet) neverFiring.get(configuration).clone();
    }

    /** Posts the proof that some places of a configuration are bounded. The result lists all others. */
    public synchronized void provedBounded(int configuration, BitSet places) {
        if (!contradicted) {
            bounded.get(configuration).or(places);
        }
    }

    public synchronized BitSet bounded(int configuration) {
        return (BitSet) bounded.get(configuration).clone();
    }

    /** Notes for the result whether what is proved of an instance has come from the store. */
    public synchronized void noteReuse(int configuration, String instance, boolean fromStore) {
        (fromStore ? reused : rebuilt).put(configuration, instance);
    }

    /** Returns the instances of a configuration of which nothing had to be proved anew, sorted. */
    public synchronized List<String> reused(int configuration) {
        return List.copyOf(Sets.difference(reused.get(configuration), rebuilt.get(configuration)));
    }

    public synchronized List<String> rebuilt(int configuration) {
        return List.copyOf(rebuilt.get(configuration));
    }

    /** Returns what some work reads of the board at one moment. */
    synchronized <T> T withoutChange(Supplier<T> reading) {
        return reading.get();
    }

    synchronized void see(Question question) {
        if (!(rulings.get(question) instanceof Ruling.Seen)) {
            refute(question, new Ruling.Seen());
        }
    }

    private void refute(Question question, Ruling ruling) {
        if (rulings.get(question) instanceof Ruling.Passed) {
            contradict(question);
        }
        rule(question, ruling);
    }

    private void rule(Question question, Ruling ruling) {
        if (asked.contains(question)) {
            rulings.put(question, ruling);
            onChange.run();
        }
    }

    private void checkBounds(int property) {
        Question question = new Question.PropertyHolds(property);
        if (rulings.get(question) instanceof Ruling.Passed proof
                && ((proof.atMost() != null && largestSeen(property).orElse(Long.MIN_VALUE) > proof.atMost())
                        || (proof.atLeast() != null
                                && smallestSeen(property).orElse(Long.MAX_VALUE) < proof.atLeast()))) {
            contradict("the bounds of " + question);
        }
    }

    private void checkFirings(int configuration) {
        if (fired.get(configuration).intersects(neverFiring.get(configuration))) {
            contradict("the transitions of configuration " + configuration);
        }
    }

    /** Drops all proofs, and takes no more. */
    public synchronized void distrustProofs() {
        contradicted = true;
        rulings.values().removeIf(Ruling.Passed.class::isInstance);
        neverFiring.forEach(BitSet::clear);
        bounded.forEach(BitSet::clear);
        onChange.run();
    }

    /** Says that a real run has shown the proof of something to be wrong. */
    public synchronized void contradict(Object subject) {
        if (!contradicted) {
            distrustProofs();
            Defects.note("a proof", new IllegalStateException("a real run contradicts the proof of " + subject));
        }
    }
}

package org.reachline.decide;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.TreeMultimap;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.decide.Rulings.Source;
import org.reachline.model.ClaimScope;
import org.reachline.model.Move;
import org.reachline.platform.failure.Defects;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * The one table of answers to a model's {@link ModelQuestions}. Walks, proofs, counts and stored decisions all write to it. Thread-safe.
 *
 * <p>All that is posted is final, and users may see it at once. So a pass that rests on a guess is posted only when the guess is
 * proved, and none rests on a partial search. The methods that begin with {@code saw} take only what a real run of the whole model
 * has shown.
 *
 * <p>A failure is never taken back. If two answers contradict each other, the board notes that, and drops all else that the deciders have
 * said. If a failure contradicts a count, it drops the count's answers too.
 */
public final class Board {
    private final ModelQuestions questions;
    private final Interpreter interpreter;
    private final Set<Question> asked;
    private final Runnable onChange;
    private final Rulings rulings = new Rulings();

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

    private final Set<List<String>> triggeredFamilies = new HashSet<>();

    private final Map<Question, Obstacle> obstacles = new HashMap<>();
    private long obstacleChanges;

    private boolean hasFinding;
    private @Nullable String contradiction;
    private long postsOfDeciders;

    private record Obstacle(String words, long weight) {}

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
        var _ = rulings.put(
                Source.RUN, new Question.NeverEntered(questions.model().initial()), new Ruling.Seen());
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
        return asked.contains(question) && rulings.get(question) == null && !isMoot(question);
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

    public Optional<Ruling.Failed> failure(Question question) {
        return ruling(question).filter(Ruling.Failed.class::isInstance).map(Ruling.Failed.class::cast);
    }

    /** Whether a question is open, and its answer can change the result. A property whose trigger comes in one configuration is vacuous in none. */
    public synchronized boolean matters(Question question) {
        return isOpen(question)
                && !(question instanceof Question.NeverTriggered(int index)
                        && triggeredFamilies.contains(questions.familyOf(index)));
    }

    /** Whether no {@link ModelQuestions#isRequired required} question {@link #matters}. */
    public synchronized boolean isDecided() {
        return asked.stream().noneMatch(question -> questions.isRequired(question) && matters(question));
    }

    /** Whether a run has shown that the model is at fault. */
    public synchronized boolean hasFinding() {
        return hasFinding;
    }

    /** Whether it takes proofs, and what walks have only seen. */
    public synchronized boolean trustsDeciders() {
        return rulings.trusts(Source.DECIDER);
    }

    public synchronized boolean trustsCounts() {
        return rulings.trusts(Source.COUNT);
    }

    /** Returns what the first two answers that contradict each other are about. */
    public synchronized Optional<String> contradiction() {
        return Optional.ofNullable(contradiction);
    }

    /** Returns a number that grows with all that the deciders post and that no replay confirms. */
    public synchronized long postsOfDeciders() {
        return postsOfDeciders;
    }

    /** Posts a proof. A second one can only tighten the bounds. A question that is not asked is ignored. */
    public synchronized void pass(Question question, Ruling.Passed proof) {
        rule(Source.DECIDER, question, proof);
    }

    /** Posts the answer of a count of all the states that a question is about. The bounds of a pass are the exact values. */
    public synchronized void counted(Question question, Ruling ruling) {
        if (ruling instanceof Ruling.Failed failure) {
            postFailure(question, failure);
        } else {
            rule(Source.COUNT, question, ruling);
        }
    }

    /**
     * Replays a failure on the caller's thread, and then posts it. A shorter run replaces a longer one. What it enters
     * and fires counts as seen.
     *
     * @throws IllegalStateException if the run does not show the failure, which is a defect of the caller
     */
    public void fail(Question question, Ruling.Failed failure) {
        if (asked.contains(question) && !failure.traceLeftOut()) {
            new FailureReplay(questions, interpreter, failure).verify(question);
        }
        postFailure(question, failure);
    }

    private synchronized void postFailure(Question question, Ruling.Failed failure) {
        if (!asked.contains(question)) {
            return;
        }
        if (question instanceof Question.Local local) {
            entered(local.configuration());
        }
        if (!failure.traceLeftOut()) {
            sawRun(failure.moves());
        }
        hasFinding |= questions.isFindingIfFailed(question);
        rule(Source.RUN, question, failure);
    }

    private void entered(int configuration) {
        rule(Source.RUN, new Question.NeverEntered(configuration), new Ruling.Seen());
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
                    entered(configuration);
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
        if (trustsDeciders()) {
            postsOfDeciders++;
            largestSeen.merge(property, value, Math::max);
            smallestSeen.merge(property, value, Math::min);
            checkBounds(property);
        }
    }

    public synchronized OptionalLong largestSeen(int property) {
        return valuesMet(property, largestSeen, Ruling.Passed::atMost).max();
    }

    public synchronized OptionalLong smallestSeen(int property) {
        return valuesMet(property, smallestSeen, Ruling.Passed::atLeast).min();
    }

    private LongStream valuesMet(
            int property, Map<Integer, Long> byWalks, Function<Ruling.Passed, @Nullable Long> byCount) {
        Long counted = rulings.get(Source.COUNT, new Question.PropertyHolds(property)) instanceof Ruling.Passed exact
                ? byCount.apply(exact)
                : null;
        return Stream.concat(Stream.ofNullable(byWalks.get(property)), Stream.ofNullable(counted))
                .mapToLong(Long::longValue);
    }

    public synchronized void sawFire(int configuration, BitSet transitions) {
        postsOfDeciders++;
        fired.get(configuration).or(transitions);
        checkFirings(configuration);
    }

    /** Posts the proof that some transitions fire in no state of a configuration. */
    public synchronized void provedNeverToFire(int configuration, BitSet transitions) {
        if (trustsDeciders()) {
            postsOfDeciders++;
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
        if (trustsDeciders()) {
            postsOfDeciders++;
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

    /** Notes for the result what keeps some questions from a proof. It replaces what was noted before, unless that has a greater weight. */
    public synchronized void noteObstacle(Collection<Question> some, String words, long weight) {
        for (Question question : some) {
            Obstacle known = obstacles.get(question);
            if (isOpen(question) && (known == null || known.weight <= weight)) {
                obstacles.put(question, new Obstacle(words, weight));
                obstacleChanges += known != null && known.words.equals(words) ? 0 : 1;
            }
        }
    }

    public synchronized Optional<String> obstacle(Question question) {
        return Optional.ofNullable(obstacles.get(question)).map(Obstacle::words);
    }

    /** Returns a number that grows whenever an obstacle changes. */
    public synchronized long obstacleChanges() {
        return obstacleChanges;
    }

    /** Returns what some work reads of the board at one moment. */
    synchronized <T> T withoutChange(Supplier<T> reading) {
        return reading.get();
    }

    synchronized void see(Question question) {
        rule(Source.DECIDER, question, new Ruling.Seen());
    }

    private void rule(Source source, Question question, Ruling ruling) {
        if (!asked.contains(question)) {
            return;
        }
        postsOfDeciders += source == Source.DECIDER ? 1 : 0;
        rulings.contradictedBy(source, question, ruling)
                .ifPresent(weaker -> contradict(weaker, questions.subjectOf(question)));
        boolean onlyTightens = rulings.get(question) instanceof Ruling.Passed;
        if (rulings.put(source, question, ruling) && !onlyTightens) {
            onChange.run();
        }
        if (question instanceof Question.PropertyHolds(int index)) {
            checkBounds(index);
        } else if (question instanceof Question.NeverTriggered(int index) && ruling instanceof Ruling.Seen) {
            triggeredFamilies.add(questions.familyOf(index));
        }
    }

    private void checkBounds(int property) {
        Question question = new Question.PropertyHolds(property);
        if (rulings.get(question) instanceof Ruling.Passed proof
                && ((proof.atMost() != null && largestSeen(property).orElse(Long.MIN_VALUE) > proof.atMost())
                        || (proof.atLeast() != null
                                && smallestSeen(property).orElse(Long.MAX_VALUE) < proof.atLeast()))) {
            contradict(Source.DECIDER, "the bounds of " + questions.subjectOf(question));
        }
    }

    private void checkFirings(int configuration) {
        if (fired.get(configuration).intersects(neverFiring.get(configuration))) {
            contradict(
                    Source.DECIDER,
                    "the transitions of " + questions.subjectOf(new Question.NeverEntered(configuration)));
        }
    }

    /** Drops all that the deciders have said but for their failures and the transitions that they have fired, and takes no more of it. */
    public synchronized void distrustDeciders() {
        distrust(Source.DECIDER);
    }

    /** Takes note of a contradiction that another board of the model has met. */
    synchronized void hearOfContradiction(String subject) {
        contradiction = requireNonNullElse(contradiction, subject);
    }

    private void contradict(Source weaker, String subject) {
        hearOfContradiction(subject);
        distrust(weaker);
        Defects.note(
                weaker == Source.COUNT ? "a count" : "a proof",
                new IllegalStateException("two answers about " + subject + " contradict each other"));
    }

    private void distrust(Source source) {
        rulings.distrust(source);
        triggeredFamilies.clear();
        largestSeen.clear();
        smallestSeen.clear();
        neverFiring.forEach(BitSet::clear);
        bounded.forEach(BitSet::clear);
        onChange.run();
    }
}

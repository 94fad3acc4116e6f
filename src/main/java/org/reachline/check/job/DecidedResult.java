package org.reachline.check.job;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.DecidedConfiguration;
import org.reachline.check.Finding;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.check.Reuse;
import org.reachline.check.Source;
import org.reachline.check.Undecided;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.decide.Witnesses;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.ReactionNames;
import org.reachline.model.Switch;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.warning.Warning;

/** Words what a board holds as a result, in the same terms as a count's. Not thread-safe, and the board does not change meanwhile. */
final class DecidedResult {

    private final JobLabel label;
    private final Board board;
    private final ModelQuestions questions;
    private final ParsedModel parsed;
    private final Model model;
    private final BuiltInProperties builtIn;
    private final Map<Goal, Counterexample> foundByCount;
    private final Map<Integer, Share> counts;
    private final boolean fromStore;
    private final long savedMillis;

    /** They take a large line a tenth of a second, and only a whole result needs them. */
    private final Supplier<DecidedWarnings> warnings;

    /** Takes what a {@link PartialCount} has found and counted, once that is posted to the board. */
    DecidedResult(
            JobLabel label,
            Board board,
            Map<Goal, Counterexample> foundByCount,
            Map<Integer, Share> counts,
            boolean fromStore,
            long savedMillis) {
        this.counts = counts;
        this.label = label;
        this.board = board;
        this.foundByCount = foundByCount;
        this.fromStore = fromStore;
        this.savedMillis = savedMillis;
        questions = board.questions();
        parsed = questions.parsed();
        model = parsed.model();
        builtIn = new BuiltInProperties(parsed);
        warnings = Suppliers.memoize(() -> Interruption.shielded(() -> new DecidedWarnings(board)));
    }

    /** Whether a count could decide anything that the model needs to pass. */
    boolean leavesQuestionsOpen() {
        return !undecided("").isEmpty();
    }

    Result stoppedAtFirstFinding() {
        Result.Decided all = result("", null, List.of(), Set.of());
        return Stream.concat(
                        all.configurations().stream().flatMap(row -> row.findings().stream()),
                        all.propertyFailures().flatMap(failure -> Stream.ofNullable(failure.counterexample())))
                .min(Counterexample.shortestFirst())
                .<Result>map(first -> new Result.Stopped(label.model(), label.job(), first, all.work()))
                .orElseGet(() -> result("the check has stopped at its first finding", null));
    }

    /** @param whyOpen is the cause that each undecided requirement names */
    Result.Decided result(String whyOpen, @Nullable String error) {
        return result(
                whyOpen, error, warnings.get().list, warnings.get().unjudged.keySet());
    }

    private Result.Decided result(
            String whyOpen, @Nullable String error, List<Warning> warned, Set<Allowance> unjudged) {
        TraceRoom room = new TraceRoom();
        OwnProperties own = new OwnProperties(
                model,
                parsed.properties(),
                IntStream.range(0, parsed.properties().size())
                        .mapToObj(this::verdict)
                        .toList(),
                Map.of(),
                room,
                false);
        Supplier<List<PropertyResult>> losses = LostEvents.failures(model, lostEvents(), room);
        Map<Goal, Counterexample> found = new TreeMap<>(Comparator.comparingInt(Goal::configuration)
                .thenComparing(Goal::kind)
                .thenComparingInt(Goal::index));
        found.putAll(new Counterexamples(
                        new Witnesses(builtIn.watchedModel(), new Interpreter(model)), builtIn, new Routes(model))
                .of(witnesses(), room));
        foundByCount.forEach(
                (goal, path) -> found.merge(goal, path, BinaryOperator.minBy(Counterexample.shortestFirst())));

        List<DecidedConfiguration> rows = IntStream.range(
                        0, model.configurations().size())
                .mapToObj(index -> row(index, found))
                .toList();
        Set<String> perhapsEntered = rows.stream()
                .filter(row -> !row.neverEntered())
                .map(DecidedConfiguration::name)
                .collect(Collectors.toSet());
        List<PropertyResult> properties = Stream.concat(
                        new PropertyVerdicts(parsed, builtIn, DecidedWarnings.sharesOf(board), found)
                                .judge(warned, losses.get(), doubts()).stream(),
                        own.results(perhapsEntered).stream())
                .toList();
        return new Result.Decided(
                label.model(),
                label.job(),
                Result.Decided.anyDeadlock(rows),
                rows,
                withProofs(properties),
                Stream.concat(parsed.unreadToolData().stream().map(Undecided::of), undecided(whyOpen).stream())
                        .toList(),
                warned,
                unjudged.stream().map(Allowance::word).toList(),
                label.timed(work(rows)),
                error,
                null,
                Map.of(),
                null);
    }

    private Work work(List<DecidedConfiguration> rows) {
        return new Work(
                0,
                fromStore
                        ? 0
                        : rows.stream()
                                .mapToLong(row -> row.reuse().rebuilt().size())
                                .sum(),
                fromStore
                        ? 0
                        : rows.stream()
                                .mapToLong(row -> row.reuse().reused().size())
                                .sum(),
                fromStore ? rows.stream().filter(row -> !row.neverEntered()).count() : 0,
                0,
                0,
                savedMillis);
    }

    private DecidedConfiguration row(int index, Map<Goal, Counterexample> found) {
        Configuration net = model.configurations().get(index);
        List<Counterexample> own = Maps.filterKeys(found, goal -> goal.configuration() == index).values().stream()
                .filter(path -> path.kind() != Counterexample.Kind.PROPERTY)
                .sorted(Comparator.comparing(path -> Objects.requireNonNullElse(path.invariant(), "")))
                .toList();
        boolean deadlock = found.containsKey(new Goal(Goal.Kind.DEADLOCK, index, 0));
        boolean never = board.isNeverEntered(index);
        Share share = counts.get(index);
        BitSet bounded = board.bounded(index);
        return new DecidedConfiguration(
                net.name(),
                share == null ? null : share.states(),
                share == null ? null : share.edges(),
                board.isOpen(new Question.NeverEntered(index)) ? null : Boolean.valueOf(!never),
                isOpen(new Question.NoDeadlock(index)) ? null : Boolean.valueOf(deadlock),
                deadlock && questions.allows(Allowance.DEADLOCK, index),
                own.stream()
                        .flatMap(path -> Stream.ofNullable(path.invariant()))
                        .toList(),
                own,
                IntStream.range(0, never ? 0 : net.places().size())
                        .filter(place -> !bounded.get(place))
                        .mapToObj(place -> net.places().get(place).name())
                        // A controller's auxiliary places are bounded by the way they are made.
                        .filter(name -> !ReactionNames.isGenerated(name))
                        .toList(),
                never ? Reuse.NEVER_ENTERED : reuse(index));
    }

    private Reuse reuse(int configuration) {
        return fromStore
                ? new Reuse(Source.STORED, List.of(), List.of(), List.of())
                : new Reuse(Source.PROVED, board.reused(configuration), board.rebuilt(configuration), List.of());
    }

    private boolean isOpen(Question question) {
        return board.isOpen(question) && !isFoundByCount(question);
    }

    private boolean isFoundByCount(Question question) {
        return builtIn.goalOf(question).filter(foundByCount::containsKey).isPresent();
    }

    private List<Witness> witnesses() {
        List<Witness> witnesses = new ArrayList<>();
        for (Question question : questions.all()) {
            if (board.ruling(question).orElse(null) instanceof Ruling.Failed failure) {
                builtIn.goalOf(question)
                        .ifPresent(goal -> witnesses.add(new Witness(goal, model.initial(), failure.moves())));
            }
        }
        return witnesses;
    }

    private List<LostEvents.Loss> lostEvents() {
        List<LostEvents.Loss> losses = new ArrayList<>();
        for (Question question : questions.all()) {
            if (question instanceof Question.NoLostEvent(RequiredEvent event)
                    && board.ruling(question).orElse(null) instanceof Ruling.Failed failure) {
                losses.add(new LostEvents.Loss(event, Trace.EMPTY.followedBy(model.initial(), failure.moves(), model)));
            }
        }
        return losses;
    }

    /** A bound is the value only if a real run has met it. */
    private Verdict verdict(int property) {
        return switch (board.ruling(new Question.PropertyHolds(property)).orElse(null)) {
            case Ruling.Passed proof ->
                new Verdict(
                        true,
                        ifMet(proof.atMost(), board.largestSeen(property)),
                        hasLeast(property) ? ifMet(proof.atLeast(), board.smallestSeen(property)) : null,
                        null);
            case Ruling.Failed failure -> new Verdict(false, null, null, failure.trace(model));
            case null, default -> Verdict.UNDECIDED;
        };
    }

    private boolean hasLeast(int property) {
        return questions.claim(property) instanceof Claim.LeadsTo leads && leads.least() != Claim.LeadsTo.NO_LEAST;
    }

    private static @Nullable BigInteger ifMet(@Nullable Long bound, OptionalLong seen) {
        return bound != null && seen.equals(OptionalLong.of(bound)) ? BigInteger.valueOf(bound) : null;
    }

    private List<PropertyResult> withProofs(List<PropertyResult> properties) {
        Map<String, Integer> ownByTitle = new HashMap<>();
        SetMultimap<String, String> proofs = LinkedHashMultimap.create();
        SetMultimap<String, String> refutations = LinkedHashMultimap.create();
        for (Question question : questions.all()) {
            String title = QuestionNames.builtIn(question).map(Allowance::word).orElse("");
            if (question instanceof Question.PropertyHolds(int index)) {
                Property property = parsed.properties().get(index);
                title = Allowance.named(property.name()).isPresent() ? property.name() : property.title();
                ownByTitle.put(title, index);
            }
            switch (board.ruling(question).orElse(null)) {
                case Ruling.Passed proof -> proofs.put(title, proof.provedBy());
                case Ruling.Failed failure -> refutations.put(title, failure.foundBy());
                case Ruling.Seen _ -> proofs.put(title, "a real run");
                case null -> {
                    if (isFoundByCount(question)) {
                        refutations.put(title, PartialCount.HOW);
                    }
                }
            }
        }
        return properties.stream()
                .map(result -> {
                    Set<String> words =
                            (refutations.containsKey(result.title()) ? refutations : proofs).get(result.title());
                    return withBounds(
                            result,
                            words.isEmpty() ? "the model's structure" : String.join("; ", words),
                            ownByTitle.get(result.title()));
                })
                .toList();
    }

    private PropertyResult withBounds(PropertyResult result, String how, @Nullable Integer property) {
        if (property == null
                || !(board.ruling(new Question.PropertyHolds(property)).orElse(null) instanceof Ruling.Passed proof)) {
            return result.withProof(how, null, null);
        }
        return result.withProof(
                how,
                result.value() == null && proof.atMost() != null ? BigInteger.valueOf(proof.atMost()) : null,
                result.least() == null && proof.atLeast() != null && hasLeast(property)
                        ? BigInteger.valueOf(proof.atLeast())
                        : null);
    }

    /** Returns where a built-in property, or a kind of warning that the model denies, is open. */
    private List<UndecidedProperty> doubts() {
        Set<Integer> targets = model.switches().stream().map(Switch::target).collect(Collectors.toSet());
        Set<UndecidedProperty> doubts = new LinkedHashSet<>();
        for (Question question : Iterables.filter(board.open(), this::isOpen)) {
            Allowance what = QuestionNames.builtIn(question).orElse(null);
            if (question instanceof Question.Local local
                    && what != null
                    && !what.isWarning()
                    && !questions.allows(what, local.configuration())
                    && (what != Allowance.EVERY_TARGET_ENTERED || targets.contains(local.configuration()))) {
                doubts.add(new UndecidedProperty(what, local.configuration()));
            }
        }
        if (!parsed.findingRules().denied().isEmpty()) {
            warnings.get().unjudged.forEach((kind, configuration) -> {
                if (questions.denies(kind)) {
                    doubts.add(new UndecidedProperty(kind, configuration));
                }
            });
        }
        return List.copyOf(doubts);
    }

    private List<Undecided> undecided(String cause) {
        QuestionNames names = new QuestionNames(questions);
        List<Undecided> undecided = new ArrayList<>();
        for (Question question : Iterables.filter(board.open(), open -> isOpen(open) && questions.isRequired(open))) {
            Location location = switch (question) {
                case Question.InvariantHolds(int where, int index) ->
                    model.configurations().get(where).invariants().get(index).location();
                case Question.NoDeadlock(int where) ->
                    model.configurations().get(where).location();
                case Question.PropertyHolds(int index) ->
                    parsed.properties().get(index).location();
                default -> null;
            };
            if (location != null) {
                Finding name = names.of(question);
                undecided.add(new Undecided(
                        name.rule(),
                        name.configuration(),
                        location,
                        cause,
                        name.kind() == Counterexample.Kind.PROPERTY ? null : name.kind()));
            }
        }
        doubts().forEach(doubt -> doubt.unlessRuled(parsed, cause).ifPresent(undecided::add));
        return undecided;
    }
}

package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.check.Counterexample;
import org.reachline.check.PropertyResult;
import org.reachline.check.Reuse;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.model.Property;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.FindingRules;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.model.language.text.UnkeptInstance;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.warning.CycleSample;
import org.reachline.semantics.warning.ZeroTimeCycles;

/**
 * Takes a model whose states are all counted to the answers of its count. What the count and a search of single states leave open is put to
 * further tasks, and what those cannot answer is reported as undecided. The counts and the other verdicts stand. Not
 * thread-safe.
 */
final class Conclusion {
    /** A larger part is not searched again for a warning that is not denied. */
    private static final BigInteger MOST_STATES_FOR_A_WARNING = BigInteger.valueOf(100_000);

    private static final Share NEVER_ENTERED = new Share(BigInteger.ZERO, BigInteger.ZERO, List.of(), false);

    private final ParsedModel parsed;
    private final BuiltInProperties properties;
    private final TaskPlan agenda;
    private final List<PartAnswer> answers;
    /** They are sought first, so that the result can be given in the little time that a job has past its limit. */
    private final Map<Integer, List<Integer>> sampledCycles = new HashMap<>();

    /** The configurations whose sample has no such cycle, and whose other states are not searched. */
    private final Set<Integer> onlySampled = new HashSet<>();

    private final OpenFaults faults;

    /** The count leaves these to their proofs, since a search for their loss would cost as much as it did itself. */
    private final Set<RequiredEvent> provedEvents;

    private final LostEvents lostEvents;
    private final CrowdedPaths crowded;
    private final List<Witness> reported = new ArrayList<>();
    private final List<UndecidedProperty> doubts = new ArrayList<>();
    private final ExchangedClaims exchanged;
    private final FairPathSites fairPaths;
    private final Set<String> entered;
    private boolean hasAsked;

    /** The answers cover the model's graph. An interruption ends its searches, and leaves their questions in doubt. */
    Conclusion(
            ParsedModel parsed,
            BuiltInProperties properties,
            TaskPlan agenda,
            List<PartAnswer> answers,
            Predicate<Question> proved) {
        this.parsed = parsed;
        this.properties = properties;
        this.agenda = agenda;
        this.answers = answers;

        faults = new OpenFaults(parsed, agenda.traces());
        provedEvents = parsed.requiredEvents().stream()
                .filter(event -> proved.test(new Question.NoLostEvent(event)))
                .collect(Collectors.toSet());
        lostEvents = new LostEvents(parsed, agenda, answers, provedEvents);
        crowded = new CrowdedPaths(agenda, answers);
        entered = answers.stream()
                .flatMap(answer -> answer.shares().entrySet().stream())
                .filter(share -> share.getValue().states().signum() > 0)
                .map(share ->
                        parsed.model().configurations().get(share.getKey()).name())
                .collect(Collectors.toSet());
        fairPaths = new FairPathSites(parsed);
        exchanged = new ExchangedClaims(fairPaths.properties(), agenda, answers);
        PlannedEnds.Standstills standstills = properties.reported(
                answers.stream().flatMap(PartAnswer::findings).toList(),
                agenda.cutter().withUnknownStandstills(answers));
        reported.addAll(standstills.witnesses());
        standstills.undecided().forEach(index -> doubts.add(new UndecidedProperty(Allowance.NO_STANDSTILL, index)));

        TimeLocks timeLocks = TimeLocks.in(parsed.model(), properties, answers);
        reported.addAll(timeLocks.witnesses());
        timeLocks.undecided().forEach(index -> doubts.add(new UndecidedProperty(Allowance.NO_TIME_LOCK, index)));

        sampleCycles();
    }

    private void sampleCycles() {
        FindingRules rules = parsed.findingRules();
        PartCycles sample = PartCycles.of(answers);
        answers.forEach(answer -> new TreeMap<>(answer.shares()).forEach((index, share) -> {
            if (share.states().signum() > 0
                    && !rules.allows(
                            Allowance.ZERO_TIME_CYCLE,
                            parsed.model().configurations().get(index).name())
                    && Interruption.shielded(() -> ZeroTimeCycles.dependOnStates(parsed.model(), index, share))) {
                boolean settled = Interruption.unlessInterrupted(() -> {
                            sample.cycleIn(index).ifPresent(cycle -> sampledCycles.put(index, cycle));
                            return sample.settles(index);
                        })
                        .orElse(false);
                if (!settled && (deniesCycles() || isSmall(answer))) {
                    doubts.add(new UndecidedProperty(Allowance.ZERO_TIME_CYCLE, index));
                } else if (!settled) {
                    onlySampled.add(index);
                }
            }
        }));
    }

    private boolean deniesCycles() {
        return parsed.findingRules().denied().contains(Allowance.ZERO_TIME_CYCLE);
    }

    private static boolean isSmall(PartAnswer answer) {
        return answer.shares().values().stream()
                        .map(Share::states)
                        .reduce(BigInteger.ZERO, BigInteger::add)
                        .compareTo(MOST_STATES_FOR_A_WARNING)
                <= 0;
    }

    /** Takes the doubts about a mere warning out of those that remain, since they must cost no verdict. */
    private CycleSample cycles(Set<UndecidedProperty> remaining) {
        Set<Integer> doubted = new HashSet<>(onlySampled);
        remaining.removeIf(doubt ->
                doubt.what() == Allowance.ZERO_TIME_CYCLE && !deniesCycles() && doubted.add(doubt.configuration()));
        return new CycleSample() {
            @Override
            public Optional<List<Integer>> cycleIn(int configuration) {
                return faults.cycleIn(configuration).or(() -> Optional.ofNullable(sampledCycles.get(configuration)));
            }

            @Override
            public boolean leavesDoubt(int configuration) {
                return doubted.contains(configuration);
            }
        };
    }

    /** Returns further questions, once each earlier one has been answered or given up. There are none when the result can be given. */
    List<FollowUps.Question> nextQuestions() {
        List<FollowUps.Question> round = nextOfFindingsAndClaims();
        return round.isEmpty()
                ? crowded.questionsForRoutesTo(agenda.claims().entriesOfTraces(answers, exchanged.verdicts()))
                : round;
    }

    private boolean isQuery() {
        return parsed.properties().stream().anyMatch(Property::isQuery);
    }

    /** A query shows no findings, so they need no paths. */
    private List<Witness> shown() {
        return isQuery() ? List.of() : reported;
    }

    private List<FollowUps.Question> nextOfFindingsAndClaims() {
        List<FollowUps.Question> first = hasAsked
                ? Stream.concat(lostEvents.nextQuestions().stream(), crowded.furtherQuestions(shown()).stream())
                        .toList()
                : firstQuestions();
        hasAsked = true;
        if (isQuery()) {
            first.forEach(question -> question.unanswered().accept("a query does not judge it"));
            return nextOfClaims();
        }
        return Stream.concat(nextOfClaims().stream(), first.stream()).toList();
    }

    private List<FollowUps.Question> nextOfClaims() {
        List<FollowUps.Question> round = exchanged.nextRound();
        if (!round.isEmpty()) {
            return round;
        }
        fairPaths.askAfter(() -> agenda.verdicts(answers, exchanged.verdicts()), entered, exchanged);
        return exchanged.nextRound();
    }

    private List<FollowUps.Question> firstQuestions() {
        List<Integer> entries = answers.stream()
                .flatMap(answer -> answer.part().entries().stream())
                .sorted()
                .toList();
        return Streams.concat(
                        faults.questions(doubts, agenda.groups(), entries).stream(),
                        lostEvents.nextQuestions().stream(),
                        crowded.questions(shown()).stream())
                .toList();
    }

    /** Takes further paths to what the result reports. The shortest to each goal counts. */
    void addPaths(List<Witness> paths) {
        Set<Goal> goals = reported.stream().map(Witness::goal).collect(Collectors.toSet());
        paths.stream()
                .filter(path -> !path.traceLeftOut() && goals.contains(path.goal()))
                .forEach(reported::add);
    }

    /** There are no {@link #nextQuestions}. */
    WholeCount count() {
        ModelQuestions questions = Interruption.shielded(() -> new ModelQuestions(parsed));
        List<Verdict> own = agenda.verdicts(answers, exchanged.verdicts());
        CountEvidence evidence = evidence(own);
        Map<UndecidedProperty, String> remaining = new LinkedHashMap<>(faults.remaining());
        CycleSample cycles = cycles(remaining.keySet());
        remaining.putAll(lostEvents.remaining());
        List<UnkeptInstance> notKept = properties.notKept(answers.stream().flatMap(PartAnswer::findings));

        int configurations = parsed.model().configurations().size();
        List<Share> shares = new ArrayList<>(Collections.nCopies(configurations, NEVER_ENTERED));
        List<Reuse> reuse = new ArrayList<>(Collections.nCopies(configurations, Reuse.NEVER_ENTERED));
        answers.forEach(answer -> answer.shares().forEach((index, share) -> {
            if (share.states().signum() > 0) {
                shares.set(index, share);
                reuse.set(index, requireNonNull(answer.reuse().get(index)));
            }
        }));

        CountRulings rulings = new CountRulings(questions);
        IntStream.range(0, configurations).forEach(index -> rulings.add(index, shares.get(index)));
        IntStream.range(0, own.size())
                .filter(index -> OwnProperties.isJudged(parsed.properties().get(index), entered))
                .forEach(index -> rulings.add(index, own.get(index)));
        rulings.addGoals(properties, evidence.found().keySet(), goal -> !isInDoubt(goal, remaining.keySet()));
        Set<UnkeptInstance> lost = Sets.newIdentityHashSet();
        lost.addAll(notKept);
        for (Question question : questions.all()) {
            if (question instanceof Question.NothingToKeep keep) {
                rulings.add(question, !lost.contains(keep.instance()));
            } else if (question instanceof Question.NoLostEvent(RequiredEvent event) && !provedEvents.contains(event)) {
                boolean fails = evidence.lostEvents().contains(event);
                if (fails
                        || !remaining.containsKey(
                                new UndecidedProperty(Allowance.NO_EVENT_LOST, event.configuration()))) {
                    rulings.add(question, !fails);
                }
            }
        }
        return new WholeCount(
                shares,
                reuse,
                rulings,
                evidence,
                cycles,
                notKept,
                remaining,
                agenda.whyClaimsAreUndecided()
                        .or(exchanged::whyUnanswered)
                        .orElse("the count has ended before it was judged"));
    }

    private static boolean isInDoubt(Goal goal, Set<UndecidedProperty> remaining) {
        return switch (goal.kind()) {
            case STANDSTILL -> remaining.contains(new UndecidedProperty(Allowance.NO_STANDSTILL, goal.configuration()));
            case TIME_LOCK -> remaining.contains(new UndecidedProperty(Allowance.NO_TIME_LOCK, goal.configuration()));
            default -> false;
        };
    }

    private CountEvidence evidence(List<Verdict> own) {
        TraceRoom room = new TraceRoom();
        OwnProperties ownProperties = new OwnProperties(
                parsed.model(),
                fairPaths.properties(),
                fairPaths.verdicts(own, agenda.routed(exchanged.verdicts())),
                agenda.endsOfTraces(answers, exchanged.verdicts()),
                room,
                true);
        Supplier<List<PropertyResult>> losses = lostEvents.failures(room);
        Map<Goal, Counterexample> found = agenda.counterexamples(
                Streams.concat(reported.stream(), faults.witnesses().stream(), crowded.findings().stream())
                        .toList(),
                room);
        NavigableMap<Integer, PropertyResult> worded = ownProperties.results(entered);
        return new CountEvidence(
                found,
                worded.headMap(own.size()),
                List.copyOf(worded.tailMap(own.size()).values()),
                lostEvents.lost(),
                losses.get(),
                room);
    }
}

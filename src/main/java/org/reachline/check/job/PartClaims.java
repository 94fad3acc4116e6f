package org.reachline.check.job;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.check.exchange.ClaimExchange;
import org.reachline.check.exchange.TaskQuestion;
import org.reachline.check.exchange.TaskRegion;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;

/**
 * Puts a model's claims to its parts, and joins their verdicts. Immutable.
 *
 * <p>A local claim is put to the part with its configuration. A property of the whole graph is put to each part as the questions of
 * its {@link ClaimExchange}, unless there is but one part. Any other claim makes the whole graph one part. The
 * exception is a lone count of the states with some markings, as a query asks for. It adds up over the same parts that a check
 * has, and so their kept graphs answer it.
 */
final class PartClaims {
    private static final Verdict HOLDS = new Verdict(true, null, null);

    private final Model model;
    private final List<Claim> claims;
    private final boolean addsUp;

    /** By the index of their claims. */
    private final Map<Integer, ClaimExchange> exchanges = new LinkedHashMap<>();

    /** For each part with one entry, the questions that it answers with its counts, each with the first claim that asks it. */
    private final Table<Integer, TaskQuestion, Integer> firstQuestions =
            Tables.newCustomTable(new HashMap<>(), LinkedHashMap::new);

    /** Returns the claims of a job, which leave its model in parts if they can. */
    static PartClaims ofJob(Model model, List<Claim> claims) {
        PartClaims all = new PartClaims(model, claims);
        if (all.needWholeGraph()
                && claims.stream().allMatch(claim -> claim.scope().isLocal() || ClaimExchange.canJudge(claim))) {
            List<TaskRegion> possible = new KeepGroups(model, false).possibleRegions();
            if (possible.size() > 1) {
                all.exchangeAmong(possible);
            }
        }
        return all;
    }

    /** Each part gets the claims as they are. */
    PartClaims(Model model, List<Claim> claims) {
        this.model = model;
        this.claims = claims;
        // Kept graphs give paths only from one entry.
        addsUp = claims.size() == 1
                && claims.getFirst() instanceof Claim.Count(StateFormula.Marking _, ClaimScope _)
                && (countsNothing(claims.getFirst())
                        || new KeepGroups(model, false)
                                .possibleEntries(new BitSet()).values().stream()
                                        .allMatch(entries -> entries.size() == 1));
    }

    private void exchangeAmong(List<TaskRegion> possible) {
        for (int index = 0; index < claims.size(); index++) {
            if (isAboutWholeGraph(claims.get(index))) {
                Interruption.poll();
                ClaimExchange exchange = new ClaimExchange(model, claims.get(index), possible);
                exchanges.put(index, exchange);
                for (TaskQuestion question : exchange.firstQuestions()) {
                    if (question.setting().isPlain()) {
                        firstQuestions
                                .row(question.setting().region().entries().getFirst())
                                .putIfAbsent(question, index);
                    }
                }
            }
        }
    }

    Model model() {
        return model;
    }

    Map<Integer, ClaimExchange> exchanges() {
        return exchanges;
    }

    boolean needWholeGraph() {
        return !addsUp && exchanges.isEmpty() && claims.stream().anyMatch(PartClaims::isAboutWholeGraph);
    }

    private static boolean isAboutWholeGraph(Claim claim) {
        return !claim.scope().isLocal() && !claim.equals(Claim.Holds.ALWAYS);
    }

    /** Returns, for each claim {@link #of} a part, the index of the model's claim that it serves. */
    List<Integer> indexesFor(List<Integer> configurations) {
        return Stream.concat(asTheyAre(configurations).stream(), firstQuestions(configurations).values().stream())
                .toList();
    }

    /** Returns the claims for a part with some configurations, of which an entry comes first. */
    List<Claim> of(List<Integer> configurations) {
        return Stream.concat(
                        Claim.selectAll(Lists.transform(asTheyAre(configurations), claims::get), configurations)
                                .stream(),
                        firstQuestions(configurations).keySet().stream().map(TaskQuestion::claim))
                .toList();
    }

    /** Returns what a part has answered for the exchanges. */
    Map<TaskQuestion, Verdict> firstAnswers(PartAnswer answer) {
        List<Integer> configurations = answer.part().configurations();
        Map<TaskQuestion, Verdict> answers = new HashMap<>();
        int asked = asTheyAre(configurations).size();
        for (TaskQuestion question : firstQuestions(configurations).keySet()) {
            answers.put(question, verdict(answer, asked++));
        }
        return answers;
    }

    /** Returns what a part has answered for the claims that it judges alone, by their indexes. */
    Map<Integer, Verdict> ownVerdicts(PartAnswer answer) {
        List<Integer> asked = asTheyAre(answer.part().configurations());
        return IntStream.range(0, asked.size())
                .boxed()
                .collect(Collectors.toMap(asked::get, position -> verdict(answer, position)));
    }

    /** A part that has run out of memory is asked again without its claims. */
    private static Verdict verdict(PartAnswer answer, int asked) {
        return answer.verdicts().isEmpty()
                ? Verdict.UNDECIDED
                : answer.verdicts().get(asked);
    }

    private Map<TaskQuestion, Integer> firstQuestions(List<Integer> configurations) {
        return firstQuestions.row(configurations.getFirst());
    }

    /** Returns the indexes of the claims that a part gets unchanged. A part in which nothing can count is not asked. */
    private List<Integer> asTheyAre(List<Integer> configurations) {
        return IntStream.range(0, claims.size())
                .filter(index -> {
                    Claim claim = claims.get(index);
                    return !claim.equals(Claim.Holds.ALWAYS)
                            && !exchanges.containsKey(index)
                            && configurations.stream().anyMatch(claim.scope()::judges)
                            && !(addsUp && countsNothing(claim.select(configurations)));
                })
                .boxed()
                .toList();
    }

    List<Verdict> undecided() {
        return Collections.nCopies(claims.size(), Verdict.UNDECIDED);
    }

    /**
     * Takes answers that cover the model's graph, the verdicts of the exchanges, and what gives the routes to some entries. A claim that no
     * part has is about no state, and holds.
     */
    List<Verdict> join(
            List<PartAnswer> answers, Map<Integer, Verdict> exchanged, Function<List<Integer>, Routes> routesTo) {
        Map<Integer, Witness> lastExits = lastExits(
                Stream.concat(
                        answers.stream().flatMap(answer -> answer.verdicts().stream()), exchanged.values().stream()),
                routesTo);
        if (addsUp) {
            return List.of(sum(answers.stream()
                    .flatMap(answer -> answer.verdicts().stream())
                    .filter(verdict -> verdict.trace() != null)
                    .map(verdict -> fromInitialState(verdict, lastExits))
                    .toList()));
        }
        List<Verdict> verdicts = new ArrayList<>(Collections.nCopies(claims.size(), HOLDS));
        for (PartAnswer answer : answers) {
            List<Integer> indexes = asTheyAre(answer.part().configurations());
            for (int asked = 0; asked < indexes.size(); asked++) {
                verdicts.set(indexes.get(asked), fromInitialState(verdict(answer, asked), lastExits));
            }
        }
        exchanges
                .keySet()
                .forEach(index -> verdicts.set(
                        index, fromInitialState(exchanged.getOrDefault(index, Verdict.UNDECIDED), lastExits)));
        return verdicts;
    }

    /** Returns the same verdicts, with traces that begin in the initial state. */
    <K> Map<K, Verdict> routed(Map<K, Verdict> verdicts, Function<List<Integer>, Routes> routesTo) {
        Map<Integer, Witness> lastExits = lastExits(verdicts.values().stream(), routesTo);
        return Maps.transformValues(verdicts, verdict -> fromInitialState(verdict, lastExits));
    }

    /** Returns, by the index of its claim, the configuration in which each trace of {@link #join} ends, where that needs no route to be known. */
    Map<Integer, Integer> endsOfTraces(List<PartAnswer> answers, Map<Integer, Verdict> exchanged) {
        Map<Integer, Integer> ends = new HashMap<>();
        for (PartAnswer answer : answers) {
            List<Integer> within = answer.part().configurations();
            Streams.forEachPair(
                    asTheyAre(within).stream(),
                    answer.verdicts().stream(),
                    (index, verdict) -> TraceEnd.of(model, claims.get(index), verdict, within)
                            .ifPresent(end -> ends.putIfAbsent(index, end)));
        }
        List<Integer> all =
                IntStream.range(0, model.configurations().size()).boxed().toList();
        Maps.filterKeys(exchanged, exchanges::containsKey)
                .forEach((index, verdict) ->
                        TraceEnd.of(model, claims.get(index), verdict, all).ifPresent(end -> ends.put(index, end)));
        return ends;
    }

    /** Returns the entries whose routes {@link #join} puts before its traces. */
    List<Integer> entriesOfTraces(List<PartAnswer> answers, Map<Integer, Verdict> exchanged) {
        Stream<Verdict> direct = answers.stream()
                .flatMap(answer -> addsUp
                        ? answer.verdicts().stream()
                        : answer.verdicts().stream()
                                .limit(asTheyAre(answer.part().configurations()).size()));
        return laterEntries(Stream.concat(direct, exchanged.values().stream()));
    }

    private Map<Integer, Witness> lastExits(Stream<Verdict> verdicts, Function<List<Integer>, Routes> routesTo) {
        List<Integer> entries = laterEntries(verdicts);
        return entries.isEmpty() ? Map.of() : routesTo.apply(entries).lastExits();
    }

    private List<Integer> laterEntries(Stream<Verdict> verdicts) {
        return verdicts.flatMap(verdict -> Stream.ofNullable(verdict.trace()))
                .map(Verdict.Trace::entry)
                .filter(entry -> entry != Witness.UNKNOWN_ENTRY && entry != model.initial())
                .toList();
    }

    private static Verdict sum(List<Verdict> counts) {
        return new Verdict(
                true,
                counts.stream().map(Verdict::value).reduce(BigInteger.ZERO, BigInteger::add),
                counts.stream()
                        .map(count -> Objects.requireNonNull(count.trace()))
                        .min(Comparator.comparingInt(trace -> trace.path() == Witness.Path.WHOLE
                                ? trace.moves().size()
                                : Integer.MAX_VALUE))
                        .orElse(null));
    }

    private Verdict fromInitialState(Verdict verdict, Map<Integer, Witness> lastExits) {
        Verdict.Trace within = verdict.trace();
        if (within == null || within.path() != Witness.Path.WHOLE) {
            return verdict;
        }
        List<Move> backwards = new ArrayList<>(within.moves().reversed());
        for (int entry = within.entry(); entry != model.initial(); ) {
            Witness exit = Objects.requireNonNull(lastExits.get(entry));
            backwards.add(new Move.Reconfigure(0, exit.goal().index()));
            backwards.addAll(exit.moves().reversed());
            if (exit.traceLeftOut() || backwards.size() > Witness.MAX_MOVES) {
                return verdict.withTrace(
                        Verdict.Trace.leftOut(exit.traceLeftOut() ? exit.path() : Witness.Path.TOO_LONG));
            }
            entry = exit.entry();
        }
        int lead = within.loop() == Verdict.Trace.NO_LOOP
                ? 0
                : backwards.size() - within.moves().size();
        return verdict.withTrace(new Verdict.Trace(
                model.initial(), List.copyOf(backwards.reversed()), within.loop() + lead, Witness.Path.WHOLE));
    }

    private static boolean countsNothing(Claim claim) {
        return claim instanceof Claim.Count(StateFormula.Marking marking, ClaimScope _)
                && marking.formulas().stream().noneMatch(TraceEnd::mayHold);
    }
}

package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.Counterexample;
import org.reachline.decide.Witnesses;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * What one job knows of its model, and which tasks that calls for. It runs nothing itself. Not thread-safe.
 *
 * <p>A group is answered for all the entries that it may have, in the hope that other groups confirm them. The answer
 * counts only if they do. When that cannot be known without the group's own answer, it is answered for its confirmed
 * entries alone.
 *
 * <p>A witness counts once its entry is confirmed. One that does not name its entry counts once all those of its task are.
 */
final class TaskPlan {
    /** Limits the tasks and the replies that one job has others hold for it. */
    private static final int MAX_TASKS_UNDER_WAY = 1024;

    private final Model model;
    private final List<Claim> asked;
    private final PartClaims claims;
    private final boolean isQuery;
    /** The agenda whose task ran out of memory, if this one counts the model without its claims. */
    private final @Nullable TaskPlan withClaims;

    private @Nullable String whyClaimsAreUndecided;
    private final KeepGroups groups;
    private final Interpreter interpreter;
    private final BuiltInProperties properties;
    private final PartCutter cutter;
    private final TraceBudget traces;
    private final Confirmations confirmations;
    private final PossibleEntries possible;

    /** By their entries, like everything else here that names a task. */
    private final Map<Set<Integer>, PartAnswer> answers = new LinkedHashMap<>();

    private final Map<Set<Integer>, String> failures = new LinkedHashMap<>();

    private final Set<Set<Integer>> narrowed = new HashSet<>();
    /** Answers with a witness that does not count yet, because it may be owed to an unconfirmed entry. */
    private final List<PartAnswer> withUnknownEntry = new ArrayList<>();

    /** The groups that may still call for a task. */
    private final Set<Integer> unfinished;

    /** The groups that are to be answered, or null for all. Others are answered only to learn where these are entered. */
    private @Nullable Set<Integer> wanted;

    /** A task to run; {@code needed} unless it is speculative. */
    record Item(Set<Integer> entries, boolean needed) {}

    TaskPlan(BuiltInProperties properties, List<Claim> claims, TraceBudget traces) {
        this(properties, claims, traces, null);
    }

    private TaskPlan(
            BuiltInProperties properties, List<Claim> claims, TraceBudget traces, @Nullable TaskPlan withClaims) {
        this.withClaims = withClaims;
        asked = claims;
        isQuery = claims.stream().anyMatch(Claim.Count.class::isInstance);
        this.traces = traces;
        this.properties = properties;
        model = properties.watchedModel();
        this.claims = PartClaims.ofJob(model, claims);
        groups = new KeepGroups(model, this.claims.needWholeGraph());
        interpreter = new Interpreter(model);
        cutter = new PartCutter(properties, interpreter, groups, this.claims, isQuery);
        confirmations = new Confirmations(model, groups, interpreter, traces);
        possible = new PossibleEntries(groups, confirmations);
        unfinished = new LinkedHashSet<>(possible.byGroup().keySet());
    }

    /** Returns an agenda with the same answers, which can take others without changing this one. */
    TaskPlan copy(BuiltInProperties ofCopy) {
        TaskPlan copy = new TaskPlan(ofCopy, asked, traces.another(), withClaims);
        copy.whyClaimsAreUndecided = whyClaimsAreUndecided;
        copy.cutter.continueFrom(cutter);
        copy.failures.putAll(failures);
        answers.values().forEach(copy::add);
        return copy;
    }

    /** Has it call only for the tasks that the states of some configurations need. */
    void narrowTo(Set<Integer> configurations) {
        wanted = configurations.stream().map(groups::of).collect(Collectors.toSet());
    }

    /** Returns a test of the groups that still matter. */
    private IntPredicate relevantGroups() {
        Set<Integer> only = wanted;
        return only != null && only.stream().allMatch(this::knowsEntriesOf) ? only::contains : _ -> true;
    }

    private boolean knowsEntriesOf(int group) {
        return Objects.equals(
                possible.byGroup().get(group), confirmations.byGroup().get(group));
    }

    /** Whether no answer so far rules out that the line is started at an entry. */
    boolean mayBeEntered(int entry) {
        return possible.byGroup().getOrDefault(groups.of(entry), Set.of()).contains(entry);
    }

    private int groupOf(Set<Integer> entries) {
        return groups.of(entries.iterator().next());
    }

    boolean isPlannedEnd(Goal goal) {
        return properties.isPlannedEnd(goal);
    }

    /** Returns an agenda that counts the model without judging its own properties, if this one judges any on the whole graph. */
    Optional<TaskPlan> withoutClaims() {
        return claims.needWholeGraph() && !isQuery
                ? Optional.of(new TaskPlan(properties, List.of(), traces, this))
                : Optional.empty();
    }

    /** Whether a task's answer so far is of use. The counts are no answer to a query. */
    boolean canTake(Answer soFar) {
        return !isQuery || soFar.outcome().undecidedClaims() == 0;
    }

    /** Gives the cause for the claims that its answers leave undecided. The first cause counts. */
    void explainUndecidedClaims(String cause) {
        whyClaimsAreUndecided = Objects.requireNonNullElse(whyClaimsAreUndecided, cause);
    }

    Optional<String> whyClaimsAreUndecided() {
        return withClaims == null ? Optional.ofNullable(whyClaimsAreUndecided) : withClaims.whyClaimsAreUndecided();
    }

    PartCutter cutter() {
        return cutter;
    }

    PartClaims claims() {
        return claims;
    }

    KeepGroups groups() {
        return groups;
    }

    TraceBudget traces() {
        return traces;
    }

    /** Returns routes to some confirmed entries. */
    Routes routesTo(Collection<Integer> entries) {
        return confirmations.routesTo(entries);
    }

    /** Replays and names the route to a confirmed entry. */
    Trace traceTo(int entry) {
        return new Counterexamples(new Witnesses(model, interpreter), properties, routesTo(List.of(entry)))
                .traceTo(entry);
    }

    /** Takes another path to an exit. */
    void addExit(Witness exit) {
        confirmations.add(exit);
    }

    /** Replays and names some findings, whose entries are confirmed. */
    Map<Goal, Counterexample> counterexamples(List<Witness> findings) {
        return counterexamples(findings, new TraceRoom());
    }

    /** The same for a result whose other traces have asked for its room. */
    Map<Goal, Counterexample> counterexamples(List<Witness> findings, TraceRoom room) {
        Routes routes =
                confirmations.routesTo(findings.stream().map(Witness::entry).toList());
        return new Counterexamples(new Witnesses(model, interpreter), properties, routes).of(findings, room);
    }

    /** Returns a verdict for each claim, given the {@link #cover} and those of the exchanges. Some may be undecided. */
    List<Verdict> verdicts(List<PartAnswer> cover, Map<Integer, Verdict> exchanged) {
        return withClaims == null
                ? claims.join(cover, exchanged, confirmations::routesTo)
                : withClaims.claims.undecided();
    }

    /** See {@link PartClaims#endsOfTraces}. */
    Map<Integer, Integer> endsOfTraces(List<PartAnswer> cover, Map<Integer, Verdict> exchanged) {
        return withClaims == null ? claims.endsOfTraces(cover, exchanged) : Map.of();
    }

    /** Returns the same verdicts, with traces that begin in the initial state. */
    <K> Map<K, Verdict> routed(Map<K, Verdict> verdicts) {
        return claims.routed(verdicts, confirmations::routesTo);
    }

    /** Notes that a part's answer is not stored, and so will take a while. */
    void awaits(ModelPart part) {
        confirmations.awaits(part.entries());
    }

    void answered(ModelPart part, Answer answer) {
        add(part.lift(answer, traces::admitFromAnswer));
    }

    void failed(ModelPart part, String error, List<Witness> found) {
        failures.put(part.entries(), error);
        found(part, found);
    }

    /** Takes what was found in a part that has no answer. */
    void found(ModelPart part, List<Witness> found) {
        add(part.lift(found, traces::admitFromAnswer));
    }

    /**
     * Returns the error of a task that the model is known to contain. Unless the job is stuck, the error waits for the
     * answers of the tasks that lead there, so that their findings are reported with it.
     */
    Optional<String> error(boolean stuck) {
        IntPredicate relevant = relevantGroups();
        return failures.entrySet().stream()
                .filter(failure -> relevant.test(groupOf(failure.getKey())))
                .filter(failure -> stuck
                        ? confirmations.entries().containsAll(failure.getKey())
                        : confirmations.areSettled(failure.getKey()))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    /** Returns the deadlocks and violations that are known to be reachable, some perhaps several times. */
    List<Witness> findings() {
        return answers.values().stream()
                .flatMap(PartAnswer::findings)
                .filter(finding -> confirmations.entries().contains(finding.entry()))
                .toList();
    }

    /** Returns the same of time locks, which only a complete answer has. */
    List<Witness> timeLocks() {
        return TimeLocks.witnessesIn(properties, completeAnswers()).stream()
                .filter(lock -> confirmations.entries().contains(lock.entry()))
                .toList();
    }

    /** Returns further findings, from a brief search of the groups that have no complete answer, or one that lacks paths. */
    List<Witness> searchUnanswered() {
        Set<Integer> traced = routesTo(confirmations.entries()).traced();
        List<Integer> entries = confirmations.byGroup().values().stream()
                .flatMap(ofGroup -> !isAnswered(ofGroup)
                        ? ofGroup.stream()
                        : requireNonNull(answers.get(ofGroup)).lacksPaths()
                                ? ofGroup.stream().filter(traced::contains)
                                : Stream.empty())
                .toList();
        return new FindingSearch(model, interpreter, traces).search(entries);
    }

    /** Returns the answers that together cover exactly the model's state graph, or the groups that it is narrowed to, once there are such. */
    Optional<List<PartAnswer>> cover() {
        IntPredicate relevant = relevantGroups();
        List<Set<Integer>> entered = confirmations.byGroup().values().stream()
                .filter(entries -> relevant.test(groupOf(entries)))
                .toList();
        return entered.stream().allMatch(this::isAnswered)
                ? Optional.of(entered.stream().map(answers::get).toList())
                : Optional.empty();
    }

    /** Returns the complete answers of the groups that are known to be entered just where those answers start. */
    List<PartAnswer> answersOfWholeGroups() {
        return confirmations.byGroup().entrySet().stream()
                .filter(group -> knowsEntriesOf(group.getKey()) && isAnswered(group.getValue()))
                .map(group -> requireNonNull(answers.get(group.getValue())))
                .toList();
    }

    List<PartAnswer> completeAnswers() {
        return answers.values().stream().filter(PartAnswer::complete).toList();
    }

    /** Returns the tasks that should be under way now, needed ones first. Entries may get confirmed on the way. */
    List<Item> plan() {
        possible.ruleOutExits();
        confirmEntries();
        List<Item> items = items();
        if (items.stream().noneMatch(Item::needed)) {
            confirmations.byGroup().values().forEach(entries -> narrowed.add(Set.copyOf(entries)));
            items = items();
        }
        return items;
    }

    /** Confirms all the entries that the answers so far and some probes can. */
    void confirmEntries() {
        do {
            confirmations.probe(possible.byGroup());
        } while (withUnknownEntry.removeIf(this::countsInFull));
    }

    private void add(PartAnswer answer) {
        answers.put(answer.part().entries(), answer);
        confirmations.stopsAwaiting(answer.part().entries());
        answer.exits().forEach(confirmations::add);
        if (answer.complete()) {
            possible.add(answer);
        }
        if (answer.hasUnknownEntry()) {
            withUnknownEntry.add(answer);
        }
        Set<Witness> tooLong = traces.hold(answer);
        if (!tooLong.isEmpty()) {
            answers.replaceAll((_, held) -> held.withoutTraces(tooLong));
            withUnknownEntry.replaceAll(held -> held.withoutTraces(tooLong));
        }
    }

    private boolean countsInFull(PartAnswer answer) {
        boolean confirmed = confirmations.entries().containsAll(answer.part().entries());
        if (confirmed) {
            PartAnswer proved = answer.reachedFrom(model.initial());
            answers.put(proved.part().entries(), proved);
            proved.exits().forEach(confirmations::add);
        }
        return confirmed;
    }

    private List<Item> items() {
        List<Item> needed = new ArrayList<>();
        List<Item> speculative = new ArrayList<>();
        IntPredicate relevant = relevantGroups();
        for (Iterator<Integer> next = unfinished.iterator(); next.hasNext() && needed.size() < MAX_TASKS_UNDER_WAY; ) {
            int group = next.next();
            Set<Integer> hoped = possible.byGroup().getOrDefault(group, Set.of());
            Set<Integer> certain = confirmations.byGroup().getOrDefault(group, Set.of());
            Set<Integer> entries = narrowed.contains(certain) && !isAnswered(certain) ? Set.copyOf(certain) : hoped;
            if (hoped.isEmpty() || (hoped.equals(certain) && answers.containsKey(hoped))) {
                next.remove();
            } else if (!answers.containsKey(entries) && relevant.test(group)) {
                boolean isNeeded = entries.equals(certain);
                (isNeeded ? needed : speculative).add(new Item(entries, isNeeded));
            }
        }
        needed.addAll(speculative.subList(0, Math.min(speculative.size(), MAX_TASKS_UNDER_WAY - needed.size())));
        return needed;
    }

    private boolean isAnswered(Set<Integer> entries) {
        PartAnswer answer = answers.get(entries);
        return answer != null && answer.complete();
    }
}

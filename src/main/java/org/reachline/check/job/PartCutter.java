package org.reachline.check.job;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.task.Goal;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.StandstillSearch;

/** Cuts one job's model into tasks, and remembers which questions a task is to do without. Not thread-safe. */
final class PartCutter {
    private final BuiltInProperties properties;
    private final Model model;
    private final KeepGroups groups;
    private final PartClaims claims;
    private final boolean isQuery;
    private final StandstillSearch standstills;

    /** The entries of which it cannot be told whether the line moves on from there. */
    private final Set<Integer> undecided = new HashSet<>();
    /** The tasks that seek no standstills, since they could not be answered while they did. */
    private final Set<Set<Integer>> withoutStandstills = new HashSet<>();

    /** The tasks that judge no claims, since they ran out of memory while they did. */
    private final Set<Set<Integer>> withoutOwnClaims = new HashSet<>();

    PartCutter(
            BuiltInProperties properties,
            Interpreter interpreter,
            KeepGroups groups,
            PartClaims claims,
            boolean isQuery) {
        this.properties = properties;
        this.groups = groups;
        this.claims = claims;
        this.isQuery = isQuery;
        model = properties.watchedModel();
        standstills = new StandstillSearch(model, interpreter);
    }

    /** Does without the same questions as another cutter of its model. */
    void continueFrom(PartCutter other) {
        undecided.addAll(other.undecided);
        withoutStandstills.addAll(other.withoutStandstills);
        withoutOwnClaims.addAll(other.withoutOwnClaims);
    }

    ModelPart cut(Set<Integer> entries) {
        return ModelPart.cut(
                model,
                groups,
                entries,
                properties.seeksStandstill() && !withoutStandstills.contains(entries) ? this::isDeadEnd : null,
                properties::seeksTimeLock,
                _ -> false,
                withoutOwnClaims.contains(entries) ? new PartClaims(model, List.of()) : claims);
    }

    /** Returns a part in which some paths have no rivals. Other deadlocks and standstills get a way out, unless a wanted one needs them. */
    ModelPart cutFor(Set<Integer> entries, WantedPaths wanted) {
        Model asking = wanted.model();
        Set<Integer> stuck = new HashSet<>(groups.closureWithinGroup(wanted.configurationsWith(Goal.Kind.STANDSTILL)));
        boolean seeksStandstill = !stuck.isEmpty();
        stuck.addAll(wanted.configurationsWith(Goal.Kind.DEADLOCK));
        return ModelPart.cut(
                asking,
                groups,
                entries,
                seeksStandstill ? this::isDeadEnd : null,
                wanted.configurationsWith(Goal.Kind.TIME_LOCK)::contains,
                index -> !stuck.contains(index),
                new PartClaims(asking, List.of()));
    }

    /** Returns a part that seeks only the invariants of another model, which has the same configurations and switches. */
    ModelPart cutForInvariants(Model asking, Set<Integer> entries) {
        return ModelPart.cut(asking, groups, entries, null, _ -> false, _ -> true, new PartClaims(asking, List.of()));
    }

    WantedPaths pathsTo(Set<Goal> goals) {
        return new WantedPaths(model, goals);
    }

    /** If that cannot be told, either answer serves as long as the entry is never entered. */
    private boolean isDeadEnd(int entry) {
        try {
            return !undecided.contains(entry) && !standstills.canMove(State.declared(model, entry));
        } catch (NoVerdictException _) {
            undecided.add(entry);
            return false;
        }
    }

    /** Returns the entered configurations whose answers may have missed a standstill, given those that cover the model. */
    Set<Integer> withUnknownStandstills(List<PartAnswer> cover) {
        Set<Integer> entered = cover.stream()
                .flatMap(answer -> answer.part().entries().stream())
                .collect(Collectors.toSet());
        return withUnknownStandstills(cover, entered::contains);
    }

    /** Does the same for some of a model's answers, given a test of the entries that the others may have. */
    Set<Integer> withUnknownStandstills(List<PartAnswer> answers, IntPredicate mayBeEntered) {
        return answers.stream()
                .filter(answer -> withoutStandstills.contains(answer.part().entries())
                        || groups.exitsFrom(answer.part().configurations()).stream()
                                .map(groups::target)
                                .anyMatch(entry -> undecided.contains(entry) && mayBeEntered.test(entry)))
                .flatMap(answer -> answer.shares().entrySet().stream())
                .filter(share -> share.getValue().states().signum() > 0)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Asks for a part again, without its standstills. Returns false if it did not seek them. */
    boolean dropStandstills(ModelPart part) {
        return properties.seeksStandstill() && withoutStandstills.add(part.entries());
    }

    /** Asks for a part again, without its claims. Returns false if it had none. */
    boolean dropOwnClaims(ModelPart part) {
        return !claims.needWholeGraph() && !propertiesOf(part).isEmpty() && withoutOwnClaims.add(part.entries());
    }

    /** Returns the indexes of the model's own properties that a part judges. */
    List<Integer> propertiesOf(ModelPart part) {
        return isQuery || withoutOwnClaims.contains(part.entries())
                ? List.of()
                : claims.indexesFor(part.configurations());
    }
}

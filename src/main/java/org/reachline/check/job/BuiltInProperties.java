package org.reachline.check.job;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.decide.KeepLoss;
import org.reachline.decide.Question;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.FindingRules;
import org.reachline.model.language.text.UnkeptInstance;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Witness;

/**
 * What the engines are asked for the built-in properties, and which of their answers are findings. Not thread-safe.
 *
 * <p>Engines look for a standstill if the task asks them to. Other questions are put as further invariants, which come
 * after a configuration's own: what each {@code keep all} switch may lose, what each other switch does not keep, and last the watch of {@link PlannedEnds}.
 */
final class BuiltInProperties {
    private final Model model;
    private final FindingRules rules;
    private final ImmutableListMultimap<Integer, KeepLoss> lossesBySource;
    private final List<UnkeptInstance> unkept;
    private final ImmutableListMultimap<Integer, UnkeptInstance> unkeptBySource;
    private final PlannedEnds plannedEnds;

    BuiltInProperties(ParsedModel parsed) {
        model = parsed.model();
        rules = parsed.findingRules();
        List<KeepLoss> losses = KeepLoss.in(model).stream()
                .filter(loss ->
                        !allows(Allowance.KEEP_ALL_LOSES_NOTHING, loss.change().source()))
                .toList();
        lossesBySource = Multimaps.index(losses, loss -> loss.change().source());
        unkept = parsed.unkeptInstances().stream()
                .filter(instance ->
                        !allows(Allowance.NOT_KEPT, instance.change().source()))
                .toList();
        unkeptBySource = Multimaps.index(unkept, instance -> instance.change().source());
        plannedEnds = new PlannedEnds(model, rules);
    }

    /** Returns the model that the engines are to check: the user's, with the further invariants. */
    Model watchedModel() {
        return ModelPart.withInvariants(model, this::watched);
    }

    /** Returns the loss that a goal of the watched model stands for, if any. */
    Optional<KeepLoss> lossAt(Goal goal) {
        int index = furtherIndex(goal);
        List<KeepLoss> losses = lossesBySource.get(goal.configuration());
        return index >= 0 && index < losses.size() ? Optional.of(losses.get(index)) : Optional.empty();
    }

    /** Returns the goal of the watched model at which a question fails, if it has one that can be a finding or a planned end. */
    Optional<Goal> goalOf(Question question) {
        return Optional.ofNullable(
                switch (question) {
                    case Question.InvariantHolds(int where, int index) ->
                        model.configurations()
                                        .get(where)
                                        .invariants()
                                        .get(index)
                                        .judged()
                                ? new Goal(Goal.Kind.INVARIANT, where, index)
                                : null;
                    case Question.NoDeadlock(int where) -> new Goal(Goal.Kind.DEADLOCK, where, 0);
                    case Question.NoStandstill(int where) -> new Goal(Goal.Kind.STANDSTILL, where, 0);
                    case Question.NoTimeLock(int where) -> new Goal(Goal.Kind.TIME_LOCK, where, 0);
                    case Question.NoKeepLoss keep ->
                        new Goal(
                                Goal.Kind.INVARIANT,
                                keep.configuration(),
                                model.configurations()
                                                .get(keep.configuration())
                                                .invariants()
                                                .size()
                                        + lossesBySource
                                                .get(keep.configuration())
                                                .indexOf(keep.loss()));
                    default -> null;
                });
    }

    /** Returns the instances whose state a switch can lose, in the model's order, given all witnesses of a complete check. */
    List<UnkeptInstance> notKept(Stream<Witness> all) {
        Set<UnkeptInstance> lost = Sets.newIdentityHashSet();
        all.forEach(witness -> unkeptAt(witness.goal()).ifPresent(lost::add));
        return unkept.stream().filter(lost::contains).toList();
    }

    private Optional<UnkeptInstance> unkeptAt(Goal goal) {
        int index =
                furtherIndex(goal) - lossesBySource.get(goal.configuration()).size();
        List<UnkeptInstance> instances = unkeptBySource.get(goal.configuration());
        return index >= 0 && index < instances.size() ? Optional.of(instances.get(index)) : Optional.empty();
    }

    boolean seeksStandstill() {
        return !rules.allows(Allowance.NO_STANDSTILL);
    }

    boolean seeksTimeLock(int configuration) {
        return !allows(Allowance.NO_TIME_LOCK, configuration);
    }

    /** Whether a path to a goal of the watched model need not show a finding, so that an engine must not stop at it. */
    boolean mayBeNoFinding(Goal goal) {
        return isPlannedEnd(goal)
                || unkeptAt(goal).isPresent()
                || ((goal.kind() == Goal.Kind.STANDSTILL || isWatch(goal))
                        && !plannedEnds.isSurelyUnplanned(goal.configuration()));
    }

    boolean isPlannedEnd(Goal goal) {
        return goal.kind() == Goal.Kind.DEADLOCK && allows(Allowance.DEADLOCK, goal.configuration());
    }

    /** Returns the witnesses of the findings that some of the engines' witnesses are known to show. */
    List<Witness> findingsAmong(List<Witness> witnesses) {
        return shownBy(witnesses)
                .filter(witness -> !isPlannedEnd(witness.goal()))
                .toList();
    }

    /**
     * Returns the witnesses of all findings and planned ends, given all those of a complete check.
     *
     * @param unknown the configurations of which the engines have not told whether they have a standstill
     */
    PlannedEnds.Standstills reported(List<Witness> all, Set<Integer> unknown) {
        PlannedEnds.Standstills hidden = plannedEnds.hidden(all, this::isWatch, unknown);
        return new PlannedEnds.Standstills(
                Stream.concat(shownBy(all), hidden.witnesses().stream()).toList(), hidden.undecided());
    }

    private Stream<Witness> shownBy(List<Witness> witnesses) {
        return witnesses.stream()
                .filter(witness -> unkeptAt(witness.goal()).isEmpty())
                .flatMap(witness -> witness.goal().kind() == Goal.Kind.STANDSTILL || isWatch(witness.goal())
                        ? plannedEnds.unplanned(witness).stream()
                        : Stream.of(witness));
    }

    private List<Invariant> watched(int index) {
        Configuration own = model.configurations().get(index);
        List<Invariant> invariants = new ArrayList<>(own.invariants());
        // One that is not judged keeps its index, and cannot fail.
        invariants.replaceAll(one -> one.judged() ? one : new Invariant(one.name(), Formula.always(), one.location()));
        for (KeepLoss loss : lossesBySource.get(index)) {
            invariants.add(new Invariant(
                    KeepLoss.PROPERTY, loss.harmless(), loss.change().location()));
        }
        for (UnkeptInstance instance : unkeptBySource.get(index)) {
            invariants.add(new Invariant(
                    Allowance.NOT_KEPT.word(),
                    KeepLoss.harmless(model, instance),
                    instance.change().location()));
        }
        if (seeksStandstill()) {
            plannedEnds
                    .watch(index)
                    .ifPresent(watch ->
                            invariants.add(new Invariant(Allowance.NO_STANDSTILL.word(), watch, own.location())));
        }
        return invariants;
    }

    private boolean isWatch(Goal goal) {
        return furtherIndex(goal)
                == lossesBySource.get(goal.configuration()).size()
                        + unkeptBySource.get(goal.configuration()).size();
    }

    /** Is negative unless the goal is a further invariant. */
    private int furtherIndex(Goal goal) {
        return goal.kind() == Goal.Kind.INVARIANT
                ? goal.index()
                        - model.configurations()
                                .get(goal.configuration())
                                .invariants()
                                .size()
                : -1;
    }

    private boolean allows(Allowance what, int configuration) {
        return rules.allows(what, model.configurations().get(configuration).name());
    }
}

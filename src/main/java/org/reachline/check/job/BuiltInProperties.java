package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.check.Counterexample;
import org.reachline.check.KeepLoss;
import org.reachline.check.PropertyResult;
import org.reachline.language.ParsedModel;
import org.reachline.language.text.Allowance;
import org.reachline.language.text.DroppedInvariant;
import org.reachline.model.Configuration;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.task.Goal;

/**
 * The properties that every check judges, unless the model allows them to fail. Immutable.
 *
 * <p>Engines look for a standstill if the task asks them to. What a {@code keep all} switch may lose is asked as a further invariant of the
 * switch's source, which comes after the configuration's own.
 */
final class BuiltInProperties {
    private final ParsedModel parsed;
    private final ImmutableListMultimap<Integer, KeepLoss> lossesBySource;

    BuiltInProperties(ParsedModel parsed) {
        this.parsed = parsed;
        List<KeepLoss> losses = judges(Allowance.KEEP_ALL_LOSES_NOTHING) ? KeepLoss.in(parsed.model()) : List.of();
        lossesBySource = Multimaps.index(losses, loss -> loss.change().source());
    }

    /** Returns the model that the engines are to check: the user's, with the further invariants. */
    Model watchedModel() {
        Model model = parsed.model();
        List<Configuration> watched = new ArrayList<>(model.configurations());
        lossesBySource.asMap().forEach((source, losses) -> {
            Configuration own = watched.get(source);
            List<Invariant> invariants = new ArrayList<>(own.invariants());
            for (KeepLoss loss : losses) {
                invariants.add(new Invariant(
                        KeepLoss.PROPERTY, loss.harmless(), loss.change().location()));
            }
            watched.set(
                    source,
                    new Configuration(
                            own.name(), own.places(), own.transitions(), invariants, own.instances(), own.location()));
        });
        return new Model(watched, model.switches(), model.rules(), model.initial());
    }

    /** Returns the loss that a goal of the watched model stands for, unless the goal is the model's own. */
    Optional<KeepLoss> lossAt(Goal goal) {
        int index = goal.index()
                - parsed.model()
                        .configurations()
                        .get(goal.configuration())
                        .invariants()
                        .size();
        return goal.kind() == Goal.Kind.INVARIANT && index >= 0
                ? Optional.of(lossesBySource.get(goal.configuration()).get(index))
                : Optional.empty();
    }

    boolean seeksStandstill() {
        return judges(Allowance.NO_STANDSTILL);
    }

    /** Returns the verdicts, given a counterexample for each reachable goal of the watched model. */
    List<PropertyResult> judge(Map<Goal, Counterexample> found) {
        List<PropertyResult> verdicts = new ArrayList<>();
        if (seeksStandstill()) {
            verdicts.add(noStandstill(found));
        }
        if (judges(Allowance.KEEP_ALL_LOSES_NOTHING)) {
            verdicts.add(keepAllLosesNothing(found));
        }
        if (judges(Allowance.NO_INVARIANT_DROPPED)) {
            verdicts.add(noInvariantDropped());
        }
        return verdicts;
    }

    private PropertyResult noStandstill(Map<Goal, Counterexample> found) {
        String name = Allowance.NO_STANDSTILL.word();
        return found.entrySet().stream()
                .filter(entry -> entry.getKey().kind() == Goal.Kind.STANDSTILL)
                .findFirst()
                .map(entry -> new PropertyResult(
                        name,
                        false,
                        entry.getValue(),
                        entry.getValue().configuration(),
                        parsed.model()
                                .configurations()
                                .get(entry.getKey().configuration())
                                .location(),
                        "the line can come to a standstill in %s: it is no deadlock, but whatever switch or anytime transition follows, nothing moves by itself again"
                                .formatted(entry.getValue().configuration())))
                .orElseGet(() -> PropertyResult.holding(name));
    }

    private PropertyResult keepAllLosesNothing(Map<Goal, Counterexample> found) {
        List<Goal> goals =
                found.keySet().stream().filter(goal -> lossAt(goal).isPresent()).toList();
        if (goals.isEmpty()) {
            return PropertyResult.holding(KeepLoss.PROPERTY);
        }
        Goal nearest = Collections.min(goals, Comparator.comparing(found::get, Counterexample.shortestFirst()));
        KeepLoss loss = lossAt(nearest).orElseThrow();
        String message =
                "switch %s says 'keep all', but loses the state of an instance whose arguments change; name the instances to keep%s"
                        .formatted(loss.change().name(), others(goals.size()));
        Counterexample path = requireNonNull(found.get(nearest));
        return new PropertyResult(
                KeepLoss.PROPERTY,
                false,
                path,
                path.configuration(),
                loss.change().location(),
                message);
    }

    private PropertyResult noInvariantDropped() {
        String name = Allowance.NO_INVARIANT_DROPPED.word();
        if (parsed.droppedInvariants().isEmpty()) {
            return PropertyResult.holding(name);
        }
        DroppedInvariant first = parsed.droppedInvariants().getFirst();
        String message =
                "removing %1$s from %2$s drops the invariant %3$s, which also names an instance that stays; restate it, or write 'remove invariant %3$s'%4$s"
                        .formatted(
                                first.instance(),
                                first.configuration(),
                                first.invariant(),
                                others(parsed.droppedInvariants().size()));
        return new PropertyResult(name, false, null, first.configuration(), first.location(), message);
    }

    private static String others(int faults) {
        return faults == 1 ? "" : " (and " + (faults - 1) + " more like this)";
    }

    private boolean judges(Allowance property) {
        return !parsed.allowed().contains(property);
    }
}

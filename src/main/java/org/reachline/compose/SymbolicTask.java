package org.reachline.compose;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import org.reachline.compose.diagram.Arc;
import org.reachline.compose.diagram.Counter;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.RelationImages;
import org.reachline.compose.diagram.Relations;
import org.reachline.compose.diagram.Saturation;
import org.reachline.compose.layout.Level;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.compose.relation.Carry;
import org.reachline.compose.relation.ConfigurationRelations;
import org.reachline.compose.relation.FormulaFilters;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.task.Task;
import org.reachline.property.MoveFilter;

/** A task with all its configurations and switches as relations in one forest. Not thread-safe. */
final class SymbolicTask {
    final Model model;
    final Forest forest;
    final RelationImages images;
    final Counter counter;
    final Relations relations;
    final List<Integer> entries;
    final boolean seeksStandstill;
    final List<SymbolicConfiguration> modes = new ArrayList<>();
    final List<SymbolicSwitch> passages = new ArrayList<>();
    final ConfigurationTurns turns;
    final Bookmarks bookmarks;

    private final List<List<Integer>> switchesBySource;
    private final Supplier<PlaceLineages> lineages;
    private int openTracings;

    SymbolicTask(Task task, List<LevelLayout> layouts, Forest forest) {
        this.forest = forest;
        images = new RelationImages(forest);
        counter = new Counter(forest);
        relations = new Relations(forest);
        entries = task.entries();
        seeksStandstill = task.seeksStandstill();
        model = task.model();
        lineages = Suppliers.memoize(() -> new PlaceLineages(model));
        switchesBySource = model.switchesBySource();
        for (LevelLayout layout : layouts) {
            modes.add(configuration(modes.size(), model.configurations().get(modes.size()), layout));
        }
        for (Switch change : model.switches()) {
            Optional<Carry> carry = change.target() == Switch.OUTSIDE
                    ? Optional.empty()
                    : Optional.of(
                            new Carry(change, layouts.get(change.source()), layouts.get(change.target()), forest));
            Relation guard = modes.get(change.source()).filters().of(change.guard());
            passages.add(new SymbolicSwitch(passages.size(), change.source(), change.target(), guard, carry));
        }
        turns = ConfigurationTurns.forwards(this);
        bookmarks = new Bookmarks(this);
    }

    /** Returns a net on some levels, with the urgent switches of the configuration of this index. */
    SymbolicConfiguration configuration(int index, Configuration configuration, LevelLayout layout) {
        FormulaFilters filters = new FormulaFilters(layout, relations);
        Relation patient = filters.of(new Formula.And(switchesBySource.get(index).stream()
                .map(model.switches()::get)
                .filter(Switch::urgent)
                .<Formula>map(change -> new Formula.Not(change.guard()))
                .toList()));
        ConfigurationRelations dynamics = ConfigurationRelations.of(
                        configuration, model.rules(), layout, relations, forest.meter)
                .waitingOnlyIn(patient, relations);
        Saturation saturation = new Saturation(forest, relations, dynamics.stepsByLevel());
        return new SymbolicConfiguration(
                index,
                configuration,
                layout,
                dynamics,
                saturation,
                relations.filtered(dynamics.tick(), (_, value, target) -> value == target),
                patient,
                filters,
                layout.levels().stream().map(MarkedPlaces::new).toList());
    }

    /** Runs a search on sets whose only purpose is a path. */
    void trace(Runnable search) {
        openTracings++;
        search.run();
        openTracings--;
    }

    /** Does the same for one that has a result. */
    <T> T traced(Supplier<T> search) {
        openTracings++;
        T result = search.get();
        openTracings--;
        return result;
    }

    /** Whether such a search is under way, or has thrown. */
    boolean isTracing() {
        return openTracings > 0;
    }

    List<SymbolicSwitch> leaving(SymbolicConfiguration mode) {
        return Lists.transform(switchesBySource.get(mode.index()), passages::get);
    }

    /** Returns those that a filter takes, and that stay within the task. */
    List<SymbolicSwitch> leaving(SymbolicConfiguration mode, MoveFilter moves) {
        return leaving(mode).stream()
                .filter(passage -> passage.carry().isPresent() && moves.takesSwitch(passage.index()))
                .toList();
    }

    /** See {@link PlaceLineages}. */
    int lineage(int configuration, int place) {
        return lineages.get().of(configuration, place);
    }

    /** Returns those of some moments in which each of some places is empty, or has a clock that has stopped. */
    int withClocksStopped(SymbolicConfiguration mode, int moments, IntPredicate places) {
        long[] stops = mode.configuration().clockStops();
        return withClocks(mode, moments, (place, clock) -> clock >= stops[place] || !places.test(place));
    }

    /** Returns those of some moments in which each marked place and its clock pass a test. */
    int withClocks(SymbolicConfiguration mode, int moments, BiPredicate<Integer, Long> test) {
        try (Relations scratch = new Relations(forest)) {
            Relation filter = Relation.IDENTITY;
            for (Level level : mode.layout().levels().reversed()) {
                Relation below = filter;
                filter = scratch.of(
                        value -> passes(level.state(value), level.places(), test) ? Arc.to(value, below) : Arc.END);
            }
            return images.image(moments, filter);
        }
    }

    private static boolean passes(State local, List<Integer> places, BiPredicate<Integer, Long> test) {
        return IntStream.range(0, places.size())
                .allMatch(place -> local.marking()[place] == 0 || test.test(places.get(place), local.clocks()[place]));
    }

    /** Returns the declared state of a configuration that the task starts in, and the empty set for any other. */
    int start(SymbolicConfiguration mode) {
        return entries.contains(mode.index()) ? forest.singleton(mode.declared()) : Forest.EMPTY;
    }

    /** Returns the states that a switch leads to from some moments; none if it leads outside. */
    int cross(SymbolicSwitch passage, int moments) {
        return passage.carry()
                .map(carry -> carry.image(images.image(moments, passage.guard())))
                .orElse(Forest.EMPTY);
    }

    /**
     * Returns the moments at rest after which no step ever comes. Unless the configuration {@link SymbolicConfiguration#canMissSteps}, a
     * transition that is feasible stays so until it is due, so the states that wait into such a moment have no step either.
     */
    int stuck(SymbolicConfiguration mode, int moments) {
        return mode.saturation().blocked(settled(mode, moments));
    }

    /** Returns those of some moments in which a formula holds, with a filter that is not kept. */
    int filterOnce(SymbolicConfiguration mode, int moments, Formula formula) {
        try (Relations scratch = new Relations(forest)) {
            return images.image(moments, new FormulaFilters(mode.layout(), scratch).of(formula));
        }
    }

    /** Returns those of some moments in which no switch is open. */
    int withoutSwitches(SymbolicConfiguration mode, int moments) {
        int left = moments;
        for (SymbolicSwitch passage : leaving(mode)) {
            left = forest.difference(left, images.image(left, passage.guard()));
        }
        return left;
    }

    /** Returns those of some moments in which a switch that leads outside is open. */
    int leavable(SymbolicConfiguration mode, int moments) {
        return leaving(mode).stream()
                .filter(passage -> passage.carry().isEmpty())
                .mapToInt(exit -> images.image(moments, exit.guard()))
                .reduce(Forest.EMPTY, forest::union);
    }

    /** Returns the moments at which waiting changes nothing, and no urgent switch is open. */
    int settled(SymbolicConfiguration mode, int moments) {
        return images.image(images.image(moments, mode.still()), mode.patient());
    }

    /** Returns one vector for each marking of some moments. Its clocks mean nothing. */
    int markings(SymbolicConfiguration mode, int moments) {
        if (!mode.dynamics().timed()) {
            return moments;
        }
        try (Relations scratch = new Relations(forest)) {
            Relation withoutClocks = Relation.IDENTITY;
            for (Level level : mode.layout().levels().reversed()) {
                Relation below = withoutClocks;
                withoutClocks = scratch.of(value -> Arc.to(level.firstWithMarking(value), below));
            }
            return images.image(moments, withoutClocks);
        }
    }

    /** Returns those of some moments from which a switch within the task leads to any of the targets. */
    int uncross(SymbolicSwitch passage, int moments, int targets) {
        return images.image(passage.carry().orElseThrow().sources(moments, targets), passage.guard());
    }

    /** Returns a set with all that its neighbours lead to. It may tidy the forest. */
    int closure(int start, IntUnaryOperator neighbours) {
        try (Forest.Root found = forest.hold(start);
                Forest.Root latest = forest.hold(start)) {
            while (latest.get() != Forest.EMPTY) {
                latest.set(forest.difference(neighbours.applyAsInt(latest.get()), found.get()));
                found.add(latest.get());
                forest.tidy();
            }
            return found.get();
        }
    }

    /**
     * Adds to a set what the switches of a filter lead to, until it grows no more. It may tidy the forest.
     *
     * @param arriving gives what to add for some states by which a configuration is entered
     */
    void spread(TaskSet set, MoveFilter moves, ToIntBiFunction<SymbolicConfiguration, Integer> arriving) {
        BitSet begun = new BitSet();
        turns.run((mode, news) -> {
            boolean grew = !begun.get(mode.index()) && set.in(mode) != Forest.EMPTY;
            begun.set(mode.index());
            int entered = news.stream()
                    .filter(passage -> moves.takesSwitch(passage.index()))
                    .mapToInt(passage -> cross(passage, set.in(passage.source())))
                    .reduce(Forest.EMPTY, forest::union);
            grew |= entered != Forest.EMPTY && set.add(mode, arriving.applyAsInt(mode, entered));
            forest.tidy();
            return grew;
        });
    }
}

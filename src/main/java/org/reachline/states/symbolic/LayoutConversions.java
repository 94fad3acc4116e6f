package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.INFINITY;
import static org.reachline.states.symbolic.ClockLayout.ZERO;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.DiagramSets;
import org.reachline.states.clocks.Interval;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.clocks.Projection;

/** Rewrites diagrams from one {@link ClockLayout} into another. One thread uses it at a time. */
final class LayoutConversions {
    /** What an entry takes of a map that has just doubled. */
    private static final long BYTES_PER_ENTRY = 32;

    private final DiagramSets sets;
    private final MemoryAccount memory;
    private final ClockPlans plans;
    private final ClockLayouts layouts;
    private final Long2ObjectOpenHashMap<Conversion> conversions = new Long2ObjectOpenHashMap<>();
    private final @Nullable Conversion[] fetched = new Conversion[Prefetch.AT_ONCE];
    private final Prefetch prefetch = new Prefetch();

    /** The way from one layout into {@code joined}, which can also hold the sets of another. */
    record Conversion(int joined, Projection[] passes) {}

    /** A level on its way into another layout: where its values come from, and its stop, or 0 if it is to go. */
    private record Level(int source, long stop) {}

    LayoutConversions(DiagramSets sets, ClockLayouts layouts, ClockPlans plans, MemoryAccount memory) {
        this.layouts = layouts;
        this.sets = sets;
        this.memory = memory;
        this.plans = plans;
    }

    /**
     * Returns the way from a layout into the coarsest that can hold both its sets and those of another layout of the
     * same marking. The levels of that one are in the order of their first clocks. Layouts are named by their ids.
     */
    Conversion join(int from, int other) {
        long pair = (long) from << Integer.SIZE | other;
        Conversion known = conversions.get(pair);
        if (known == null) {
            memory.take(BYTES_PER_ENTRY);
            int id = plans.conversions().intern(new InstanceKey(new int[] {from, other}, 2), _ -> {
                ClockLayout joined = layouts.refinement(layouts.get(from), layouts.get(other));
                return new Conversion(joined.id, passes(layouts.get(from), joined));
            });
            known = plans.conversions().get(id);
            conversions.put(pair, known);
        }
        return known;
    }

    /** See {@link LabelledSets#forgetPlans}. */
    void forgetConversions() {
        plans.conversions().clear();
        memory.giveBack(BYTES_PER_ENTRY * conversions.size());
        conversions.clear();
    }

    /** Fetches the conversions for some pairs of layouts, each in the halves of a long. See {@link Prefetch}. */
    void prefetchJoins(long[] pairs, int count) {
        for (int index = 0; index < count; index++) {
            fetched[index] = conversions.get(pairs[index]);
        }
        int read = 0;
        for (int index = 0; index < count; index++) {
            Conversion conversion = fetched[index];
            read += conversion == null ? 0 : conversion.passes().length;
        }
        prefetch.use(read);
    }

    int convert(int set, Conversion conversion) {
        int converted = set;
        for (Projection pass : conversion.passes()) {
            converted = sets.project(converted, pass);
        }
        return converted;
    }

    /** There is one pass for each level that is copied further down, and then one that drops, caps and adds zeros. */
    private Projection[] passes(ClockLayout from, ClockLayout to) {
        int[] sources = new int[to.levelCount() + 1];
        for (int clock = 0; clock < to.levels.length; clock++) {
            sources[to.levels[clock]] = from.levels[clock];
        }
        List<Level> levels = new ArrayList<>();
        for (int level = 1; level <= from.levelCount(); level++) {
            levels.add(new Level(level, 0));
        }
        List<Projection> passes = new ArrayList<>();
        int placed = 0;
        for (int level = 1; level <= to.levelCount(); level++) {
            if (sources[level] != ZERO) {
                Level wanted = new Level(sources[level], to.levelStops[level]);
                int original = wanted.source() - 1 + passes.size();
                int index = original >= placed ? original : 0;
                while (levels.get(index).source() != wanted.source()) {
                    index++;
                }
                if (index >= placed) {
                    levels.set(index, wanted);
                    placed = index + 1;
                } else {
                    passes.add(copying(index, placed));
                    levels.add(placed++, wanted);
                }
            }
        }
        passes.add(finishing(from, levels, sources));
        passes.remove(Projection.IDENTITY);
        return passes.toArray(Projection[]::new);
    }

    private Projection copying(int source, int target) {
        Projection pass = sets.insert(Projection.IDENTITY);
        for (int level = target - 1; level >= 0; level--) {
            pass = level == source ? sets.copy(pass) : sets.keep(Interval.ALL, INFINITY, pass);
        }
        return pass;
    }

    private Projection finishing(ClockLayout from, List<Level> levels, int[] sources) {
        Projection pass = Projection.IDENTITY;
        int have = levels.size();
        for (int want = sources.length - 1; want > 0 || have > 0; ) {
            if (want > 0 && sources[want] == ZERO) {
                pass = sets.insert(pass);
                want--;
            } else if (levels.get(--have).stop() == 0) {
                pass = sets.drop(Interval.ALL, pass);
            } else {
                Level level = levels.get(have);
                pass = sets.keep(
                        Interval.ALL, level.stop() < from.levelStops[level.source()] ? level.stop() : INFINITY, pass);
                want--;
            }
        }
        return pass;
    }
}

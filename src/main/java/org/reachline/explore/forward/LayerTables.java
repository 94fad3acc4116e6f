package org.reachline.explore.forward;

import static org.reachline.states.clocks.Sets.EMPTY;

import com.google.common.collect.AbstractIterator;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.forward.LayerFiles.Entry;
import org.reachline.explore.shard.Rereading;
import org.reachline.model.task.Goal;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.KeyTable;
import org.reachline.states.symbolic.MarkingExpansion;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.marking.MarkingCodec;

/**
 * All that {@link LayeredPaths} holds in memory, and its work on one file of the log at a time. A call that runs out of memory
 * leaves it of no further use, and the log whole. One thread uses it.
 */
final class LayerTables {
    private final MemoryAccount memory;
    private final LayerFiles log;
    private final SetGraph graph;
    private final MarkingExpansion expansion;

    /** Some of the states that have been expanded. */
    private final KeyTable visited;

    /** The successors that are not yet in the log. */
    private KeyTable offered;

    /** The markings whose visited states are to be recalled from the log. Its values are no sets. */
    private KeyTable sought;

    private int unwrittenSlot;
    private int tablesMade;

    LayerTables(MarkingCodec codec, Predicate<Goal> wanted, LayerFiles log, MemoryAccount memory) {
        this.memory = memory;
        this.log = log;
        graph = new SetGraph(codec, memory);
        expansion = new MarkingExpansion(graph, wanted);
        visited = newTable();
        offered = newTable();
        sought = newTable();
    }

    /** Makes the task's entry states the successors. */
    void offerEntries() {
        graph.codec().nets().task().entries().forEach(entry -> graph.entry(entry, this::offer));
    }

    /** Notes the markings of a file, for {@link #recall}. */
    void seek(int file) {
        find(
                file,
                marking -> {
                    store(sought, sought.find(marking, 0), marking, 1);
                    return false;
                },
                _ -> false);
    }

    /** Takes the states of an expanded file as visited: all, or only those with the sought markings. */
    void recall(int file, boolean all, Rereading rereading) {
        find(
                file,
                marking -> {
                    rereading.read(1);
                    return all || sought.value(sought.find(marking, 0)) != 0;
                },
                entry -> {
                    visit(entry);
                    return false;
                });
    }

    void endSeeking() {
        sought = renew(sought);
    }

    /** Expands a file's states that are not visited, and shows the markings that have such states. */
    void expand(int file, Consumer<Opened> viewer) {
        find(file, _ -> true, entry -> {
            int fresh = visit(entry);
            if (fresh != EMPTY) {
                viewer.accept(new Opened(entry.marking(), expansion.open(entry.marking(), fresh)));
                expansion.expand(this::offer);
            }
            return false;
        });
    }

    /** Some states of a marking, until the next are opened. */
    record Opened(int[] marking, MarkingExpansion states) {}

    /** Shows a test the states of a file until it accepts some, and returns whether it has. */
    boolean anyIn(int file, Predicate<Opened> test) {
        return find(
                file,
                _ -> true,
                entry -> test.test(new Opened(entry.marking(), expansion.open(entry.marking(), entry.set()))));
    }

    /** Adds a file of successors to the log, and returns whether more may be left. */
    boolean writeOffered() {
        collect(new ArrayList<>());
        log.add(graph.sets(), new AbstractIterator<>() {
            @Override
            protected @Nullable Entry computeNext() {
                while (hasUnwritten()) {
                    int[] marking = Arrays.copyOfRange(
                            offered.cells,
                            unwrittenSlot,
                            unwrittenSlot + graph.codec().words());
                    int fresh = freshOf(
                            graph.sets().addNew(visited.value(visited.find(marking, 0)), offered.value(unwrittenSlot)));
                    unwrittenSlot = offered.after(unwrittenSlot);
                    if (fresh != EMPTY) {
                        return new Entry(marking, fresh);
                    }
                }
                return endOfData();
            }
        });
        if (hasUnwritten()) {
            return true;
        }
        offered = renew(offered);
        unwrittenSlot = 0;
        return false;
    }

    private boolean hasUnwritten() {
        unwrittenSlot = offered.nextFrom(unwrittenSlot);
        return unwrittenSlot < offered.cells.length;
    }

    private boolean find(int file, Predicate<int[]> markings, Predicate<Entry> test) {
        collect(new ArrayList<>());
        List<Entry> entries = log.read(graph.sets(), file, markings);
        while (!entries.isEmpty()) {
            collect(entries);
            if (test.test(entries.removeLast())) {
                return true;
            }
        }
        return false;
    }

    private void collect(List<Entry> unread) {
        graph.sets().collectIfDue(visited.size(), keep -> {
            visited.replaceValues(keep);
            offered.replaceValues(keep);
            unread.replaceAll(entry -> new Entry(entry.marking(), keep.applyAsInt(entry.set())));
        });
    }

    /** Returns the states that were not visited before. */
    private int visit(Entry entry) {
        int at = visited.find(entry.marking(), 0);
        long added = graph.sets().addNew(visited.value(at), entry.set());
        store(visited, at, entry.marking(), ClockSets.unionOf(added));
        return freshOf(added);
    }

    private int freshOf(long added) {
        return graph.sets().diagrams().intern(ClockSets.newOf(added));
    }

    private void offer(int[] marking, int set) {
        int at = offered.find(marking, 0);
        int known = offered.value(at);
        store(
                offered,
                at,
                marking,
                known == EMPTY
                        ? graph.sets().diagrams().intern(set)
                        : graph.sets().union(known, set));
    }

    private static void store(KeyTable table, int at, int[] marking, int value) {
        if (table.value(at) == EMPTY) {
            table.add(at, marking, 0, value);
        } else {
            table.setValue(at, value);
        }
    }

    private KeyTable renew(KeyTable table) {
        memory.free(table.cells);
        return newTable();
    }

    private KeyTable newTable() {
        return new KeyTable(graph.codec().words(), HashCommon.mix(log.size() * 4L + ++tablesMade), memory);
    }
}

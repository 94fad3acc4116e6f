package org.reachline.states.encoding;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Store;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.field.FieldGraphs;
import org.reachline.states.encoding.part.PartGraphs;
import org.reachline.states.encoding.probe.Probe;
import org.reachline.states.graph.StateGraph;
import org.reachline.states.graph.StateGraphs;

/**
 * Makes the packed state graph of one task. Thread-safe.
 *
 * <p>A task that a short probe exhausts gets plain fields. Otherwise a place/transition net gets compact fields, and
 * any other task gets tuples of component states if it can, and compact fields if not.
 */
public final class PackedGraphs implements StateGraphs {
    // Work for a probe, in places copied.
    private static final long CENSUS_WORK = 200_000;

    /** A census keeps its states, so its work bounds its memory. */
    private static final long MAX_CENSUS_WORK = 5_000_000;

    private final Nets nets;
    private final FieldGraphs fields;
    private final PartGraphs parts;

    /** The latest tables, since the node that chooses an encoding also opens it. */
    private volatile @Nullable Tabled latest;

    private record Tabled(int[][] widths, Optional<PartGraphs.Found> found) {}

    /** Takes only a task that it {@link #canPack}. */
    public PackedGraphs(Task task, Store store) {
        checkArgument(canPack(task), "the task depends on time");
        nets = new Nets(task);
        fields = new FieldGraphs(nets);
        parts = new PartGraphs(nets, store);
    }

    /** Whether a task has no clocks, anytime transitions or urgent switches. */
    public static boolean canPack(Task task) {
        return !task.model().hasAnytimeOrUrgent()
                && task.model().configurations().stream()
                        .flatMapToLong(configuration -> Arrays.stream(configuration.clockStops()))
                        .allMatch(stop -> stop == 0);
    }

    @Override
    public byte[] chooseEncoding() {
        List<State> entries = nets.task().entries().stream().map(nets::declared).toList();
        Probe probe = new Probe(nets);
        if (probe.exhaust(entries, CENSUS_WORK)) {
            return new Encoding(Encoding.Kind.SIMPLE_FIELDS, 0, Widths.exact(probe)).toBytes();
        }
        Optional<PartGraphs.Found> tables = tables(Widths.guess(probe));
        if (tables.isEmpty() || !tables.get().complete()) {
            Unboundedness.check(
                    nets,
                    probe,
                    entries,
                    (configuration, place) -> tables.isEmpty() || tables.get().isCapped(configuration, place)
                            ? fields.bound(configuration, place)
                            : Integer.MAX_VALUE);
        }
        Encoding.Kind kind = tables.isPresent() ? Encoding.Kind.PARTS : Encoding.Kind.COMPACT_FIELDS;
        return new Encoding(kind, 0, Widths.guess(probe)).toBytes();
    }

    @Override
    public byte[] widen(byte[] bytes, State source) {
        Encoding encoding = Encoding.read(bytes);
        Probe probe = new Probe(nets);
        List<State> starts = List.of(source);
        probe.exhaust(starts, MAX_CENSUS_WORK);
        Unboundedness.roamFar(probe, starts);
        return new Encoding(encoding.kind(), encoding.widenings() + 1, Widths.widen(encoding, probe)).toBytes();
    }

    @Override
    public StateGraph open(byte[] bytes) {
        Encoding encoding = Encoding.read(bytes);
        int[][] widths = encoding.widths();
        return switch (encoding.kind()) {
            case SIMPLE_FIELDS -> fields.simple(widths);
            case COMPACT_FIELDS -> fields.compact(widths);
            case PARTS -> tables(widths).map(PartGraphs.Found::graph).orElseGet(() -> fields.compact(widths));
        };
    }

    private Optional<PartGraphs.Found> tables(int[][] widths) {
        if (nets.size() == 1 && nets.get(0).plain()) {
            return Optional.empty();
        }
        Tabled tabled = latest;
        if (tabled == null || !Arrays.deepEquals(tabled.widths(), widths)) {
            tabled = new Tabled(widths, parts.find(widths));
            latest = tabled;
        }
        return tabled.found();
    }
}

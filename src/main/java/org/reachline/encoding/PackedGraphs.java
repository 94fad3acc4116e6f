package org.reachline.encoding;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.encoding.field.FieldGraphs;
import org.reachline.encoding.part.PartGraphs;
import org.reachline.encoding.probe.Probe;
import org.reachline.encoding.step.Nets;
import org.reachline.graph.StateGraph;
import org.reachline.graph.StateGraphs;
import org.reachline.model.State;
import org.reachline.space.Spaces;
import org.reachline.store.Store;
import org.reachline.task.Task;

/**
 * Makes the packed state graph of one task. Thread-safe.
 *
 * <p>A task that a short probe exhausts gets plain fields. Otherwise a place/transition net gets compact fields, and any
 * other task gets tuples of component states if it can, and compact fields if not.
 */
public final class PackedGraphs implements StateGraphs {
    // Work for a probe, in its own units. A warm JVM does some 100,000 in a millisecond.
    private static final long CENSUS_WORK = 200_000;
    private static final long SHORT_ROAM_WORK = 500_000;
    private static final long LONG_ROAM_WORK = 20_000_000;

    private final Nets nets;
    private final FieldGraphs fields;
    private final PartGraphs parts;

    /** A graph that fits every reachable state, whatever the widths. */
    private volatile @Nullable StateGraph complete;

    public PackedGraphs(Task task, Store store) {
        nets = new Nets(task);
        fields = new FieldGraphs(nets);
        parts = new PartGraphs(nets, new Spaces(store));
    }

    @Override
    public byte[] chooseEncoding() {
        List<State> entries = nets.task().entries().stream().map(nets::declared).toList();
        Probe probe = new Probe(nets);
        if (probe.exhaust(entries, CENSUS_WORK)) {
            return new Encoding(true, 0, Widths.exact(probe)).toBytes();
        }
        probe.roam(entries, SHORT_ROAM_WORK);
        if (growsUnchecked(probe)) {
            probe.roam(entries, LONG_ROAM_WORK);
        }
        return new Encoding(false, 0, Widths.guess(probe)).toBytes();
    }

    @Override
    public byte[] widen(byte[] bytes, State source) {
        Encoding encoding = Encoding.read(bytes);
        Probe probe = new Probe(nets);
        probe.exhaust(List.of(source), LONG_ROAM_WORK / 4);
        probe.roam(List.of(source), LONG_ROAM_WORK);
        return new Encoding(false, encoding.widenings() + 1, Widths.widen(encoding, probe)).toBytes();
    }

    @Override
    public StateGraph open(byte[] bytes) {
        Encoding encoding = Encoding.read(bytes);
        if (encoding.small()) {
            return fields.simple(encoding.widths());
        }
        return tabled(encoding.widths()).orElseGet(() -> fields.compact(encoding.widths()));
    }

    /** Whether a place has gained tokens, up to several, and nothing is known to stop it. */
    private boolean growsUnchecked(Probe probe) {
        int[][] seen = probe.mostTokens();
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            int[] declared = nets.declared(configuration).marking();
            for (int place = 0; place < declared.length; place++) {
                if (seen[configuration][place] > Math.max(1, declared[place])
                        && fields.bound(configuration, place) > Integer.MAX_VALUE) {
                    return tabled(Widths.guess(probe)).isEmpty() || complete == null;
                }
            }
        }
        return false;
    }

    private Optional<StateGraph> tabled(int[][] widths) {
        if (complete != null || (nets.size() == 1 && nets.get(0).plain())) {
            return Optional.ofNullable(complete);
        }
        Optional<PartGraphs.Found> found = parts.find(widths);
        found.filter(PartGraphs.Found::complete).ifPresent(whole -> complete = whole.graph());
        return found.map(PartGraphs.Found::graph);
    }
}

package org.reachline.explore.coordinator;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.explore.group.Group;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Order;
import org.reachline.explore.message.StoredSegment;

/**
 * Shares a checkpoint's segments out among a group's workers. A segment stays on a node that holds it while that node
 * has little more than its share. So when a run moves to a larger group, all workers help to restore it.
 */
final class Keepers {
    private static final double MAX_SHARE = 1.25;
    private static final int NONE = -1;

    private final Group group;
    private final long[] loads;
    private final double mostStates;
    private final Comparator<Integer> leastLoaded;

    private Keepers(Group group, long states) {
        this.group = group;
        loads = new long[group.workers()];
        mostStates = MAX_SHARE * states / group.workers();
        leastLoaded = Comparator.comparingLong(worker -> loads[worker]);
    }

    /** Returns an adoption for each segment, in the manifest's order. */
    static List<Order.Adoption> adoptions(Manifest manifest, Group group) {
        List<StoredSegment> segments = manifest.segments();
        int[] keepers = new Keepers(group, manifest.states()).assign(segments);
        Map<Long, Integer> expanded = manifest.unexpanded().stream()
                .collect(Collectors.toMap(Note.Unexpanded::segment, Note.Unexpanded::from));
        return IntStream.range(0, keepers.length)
                .mapToObj(index -> {
                    StoredSegment segment = segments.get(index);
                    return new Order.Adoption(
                            keepers[index], segment, expanded.getOrDefault(segment.number(), segment.count()));
                })
                .toList();
    }

    private int[] assign(List<StoredSegment> segments) {
        int[] keepers = new int[segments.size()];
        for (int index = 0; index < keepers.length; index++) {
            keepers[index] = keepOnHolder(segments.get(index));
        }
        Queue<Integer> workers = new PriorityQueue<>(leastLoaded);
        IntStream.range(0, loads.length).forEach(workers::add);
        for (int index = 0; index < keepers.length; index++) {
            if (keepers[index] == NONE) {
                keepers[index] = workers.remove();
                loads[keepers[index]] += segments.get(index).count();
                workers.add(keepers[index]);
            }
        }
        return keepers;
    }

    private int keepOnHolder(StoredSegment segment) {
        for (String holder : segment.holders()) {
            Optional<Integer> keeper =
                    group.workersOn(holder).stream().min(leastLoaded).filter(worker -> loads[worker] < mostStates);
            if (keeper.isPresent()) {
                loads[keeper.get()] += segment.count();
                return keeper.get();
            }
        }
        return NONE;
    }
}

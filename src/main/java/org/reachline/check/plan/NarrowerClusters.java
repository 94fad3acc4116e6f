package org.reachline.check.plan;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.compose.CountedCluster;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Transition;
import org.reachline.model.canonical.CanonicalNumbering;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.canonical.Hashes;
import org.reachline.model.task.Task;
import org.reachline.model.task.TimeScale;

/**
 * Finds a stored cluster that differs from a given one only by narrower windows. Tasks have no names, so the two are matched by their
 * canonical forms without the lengths of their intervals. Their guards, their switches and what those keep are therefore the same.
 * Thread-safe.
 */
final class NarrowerClusters {
    private static final int MOST_LISTED = 8;

    /** Below this work, nothing is lost if a lemma does not pay. */
    private static final long SMALL_WORK = 1_000_000;

    /** Starting from stored moments costs a few passes over them, as counting their edges does. It can be dearer than a fresh count. */
    private static final int LEAST_WORK_PER_EDGES = 4;

    private final StoredResults results;

    /** The stored value for one shape, oldest first. */
    record Listing(List<Listed> clusters) {}

    /** The canonical bytes of a cluster that has lemmas, and the sums of the bounds of its windows. */
    record Listed(byte[] cluster, double earliest, double latest) {}

    /**
     * One that was found.
     *
     * @param key that of its lemmas
     * @param numbering the task's indexes of the parts of its canonical form
     * @param takes for each of the task's configurations, see {@link CountedCluster.Match#earlierTakes}
     */
    record Narrower(
            byte[] key, CanonicalNumbering numbering, Map<Integer, Map<Integer, List<Transition.Take>>> takes) {}

    NarrowerClusters(StoredResults results) {
        this.results = results;
    }

    /** Lists a cluster whose lemmas are stored, if they would pay. The first stays, since most revisions build on it. */
    void add(ClusterKey key, CountedCluster counted) {
        Listed own = listed(key);
        if (own.earliest() + own.latest() > 0
                && (counted.work() < SMALL_WORK || counted.work() >= LEAST_WORK_PER_EDGES * counted.edgesWork())) {
            results.updateListing(shapeOf(key), stored -> {
                List<Listed> all = new ArrayList<>(stored.map(Listing::clusters).orElse(List.of()));
                if (all.stream().noneMatch(other -> Arrays.equals(other.cluster(), own.cluster()))) {
                    all.add(own);
                }
                if (all.size() > MOST_LISTED) {
                    all.remove(1);
                }
                return new Listing(all);
            });
        }
    }

    /** Returns the widest. May block. */
    Optional<Narrower> of(ClusterKey key) {
        Listed own = listed(key);
        if (own.earliest() + own.latest() == 0) {
            return Optional.empty();
        }
        Supplier<CanonicalTask> untimed = Suppliers.memoize(() -> withoutLengths(key.cut()));
        return results.listing(shapeOf(key)).map(Listing::clusters).orElse(List.of()).stream()
                .filter(other -> other.earliest() >= own.earliest() && other.latest() <= own.latest())
                .sorted(Comparator.comparingDouble(other -> other.earliest() - other.latest()))
                .map(other -> match(other.cluster(), key, untimed.get()))
                .flatMap(Optional::stream)
                .findFirst();
    }

    private static Optional<Narrower> match(byte[] other, ClusterKey key, CanonicalTask untimed) {
        Task earlier = CanonicalTask.decode(other);
        CanonicalTask earlierUntimed = withoutLengths(earlier);
        if (!Arrays.equals(earlierUntimed.bytes(), untimed.bytes())) {
            return Optional.empty();
        }
        Renumbering toCut = new Renumbering(earlierUntimed.numbering(), untimed.numbering());
        int count = key.configurations().size();
        Map<Integer, Map<Integer, List<Transition.Take>>> takes = new HashMap<>();
        for (int index = 0; index < count; index++) {
            int own = toCut.configuration(index);
            Optional<Map<Integer, List<Transition.Take>>> differing = narrowerTakes(
                    earlier.model().configurations().get(index),
                    key.cut().model().configurations().get(own),
                    toCut.places(index),
                    toCut.transitions(index),
                    key.unit());
            if (differing.isEmpty()) {
                return Optional.empty();
            }
            takes.put(key.configurations().get(own), differing.orElseThrow());
        }
        CanonicalNumbering inCut = new CanonicalNumbering(
                IntStream.range(0, count).map(toCut::configuration).toArray(),
                IntStream.range(0, count).mapToObj(toCut::places).toArray(int[][]::new),
                IntStream.range(0, count).mapToObj(toCut::transitions).toArray(int[][]::new),
                new int[0]);
        return Optional.of(new Narrower(key.bytesOf(other), key.inTask(inCut), takes));
    }

    /** Returns the earlier arcs of the transitions that differ, or nothing if a window has shrunk or a clock stops sooner. */
    private static Optional<Map<Integer, List<Transition.Take>>> narrowerTakes(
            Configuration earlier, Configuration net, int[] places, int[] transitions, long unit) {
        long[] earlierStops = earlier.clockStops();
        long[] stops = net.clockStops();
        Map<Integer, List<Transition.Take>> differing = new HashMap<>();
        for (int index = 0; index < earlier.transitions().size(); index++) {
            List<Transition.Take> now =
                    net.transitions().get(transitions[index]).takes();
            List<Transition.Take> then = new ArrayList<>();
            for (Transition.Take old : earlier.transitions().get(index).takes()) {
                Transition.Take take =
                        new Transition.Take(places[old.place()], old.weight(), old.earliest(), old.latest());
                if (earlierStops[old.place()] > stops[take.place()]
                        || now.stream().noneMatch(own -> covers(own, take))) {
                    return Optional.empty();
                }
                then.add(take);
            }
            if (!Set.copyOf(then).equals(Set.copyOf(now))) {
                differing.put(
                        transitions[index],
                        then.stream().map(new TimeScale(unit)::shrink).toList());
            }
        }
        return Optional.of(differing);
    }

    private static boolean covers(Transition.Take wide, Transition.Take narrow) {
        return wide.place() == narrow.place()
                && wide.earliest() <= narrow.earliest()
                && wide.latest() >= narrow.latest();
    }

    private static CanonicalTask withoutLengths(Task cut) {
        Model model = cut.model();
        List<Configuration> nets = model.configurations().stream()
                .map(net -> net.withTransitions(net.transitions().stream()
                        .map(transition -> transition.withTakes(transition.takes().stream()
                                .map(take -> new Transition.Take(
                                        take.place(), take.weight(), 0, take.hasDeadline() ? 1 : take.latest()))
                                .toList()))
                        .toList()))
                .toList();
        return CanonicalTask.of(new Task(new Model(nets, model.switches(), model.rules(), 0), cut.entries()));
    }

    private static Listed listed(ClusterKey key) {
        List<Transition.Take> takes = transitionsOf(key)
                .flatMap(transition -> transition.takes().stream())
                .toList();
        return new Listed(
                key.canonical().bytes(),
                takes.stream().mapToDouble(Transition.Take::earliest).sum(),
                takes.stream()
                        .filter(Transition.Take::hasDeadline)
                        .mapToDouble(Transition.Take::latest)
                        .sum());
    }

    /** Returns a hash that no interval changes, and that is far cheaper than a canonical form. */
    private static long shapeOf(ClusterKey key) {
        long nets = transitionsOf(key)
                .mapToLong(transition -> Hashes.of(
                        Hashes.of(transition.takes().size(), transition.puts().size()),
                        Hashes.of(
                                transition.tests().count(),
                                transition.triggers().stream()
                                        .mapToInt(List::size)
                                        .sum())))
                .sum();
        long switches = key.cut().model().switches().stream()
                .mapToLong(change ->
                        Hashes.of(change.kept().size(), change.guard().places().count()))
                .sum();
        return Hashes.of(key.unit(), Hashes.of(nets, switches));
    }

    private static Stream<Transition> transitionsOf(ClusterKey key) {
        return key.cut().model().configurations().stream().flatMap(net -> net.transitions().stream());
    }
}

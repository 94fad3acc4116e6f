package org.reachline.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.reachline.platform.store.Store;
import org.reachline.proof.cover.CoverMode;
import org.reachline.proof.cover.CoverNet;
import org.reachline.proof.cover.CoverQuery;

/**
 * Remembers the shapes of covers whose searches have passed a budget. Other recipes of a line, and its next revision, have covers of the same
 * shapes with other times, and would mostly pass it too. That is only a guess, so the ladder's last pass does without it. Thread-safe.
 */
final class LargeShapes {
    private static final String KIND = "large shape 2\n";

    /** A search with a smaller budget costs too little to remember in the store. */
    private static final long LEAST_STORED_WORK = 1_000_000;

    private static final int ANY_ZONES = 0;

    private final Store store;
    private final Set<String> known = ConcurrentHashMap.newKeySet();

    LargeShapes(Store store) {
        this.store = store;
    }

    boolean has(CoverNet net, CoverQuery<?> query, long mostWork) {
        return IntStream.of(query.mostZones(), ANY_ZONES)
                .mapToObj(zones -> shapeOf(net, query, zones, mostWork))
                .anyMatch(shape -> known.contains(shape)
                        || (mostWork >= LEAST_STORED_WORK
                                && store.get(shape.getBytes(UTF_8)).isPresent()));
    }

    /** @param byMarkings whether the search had so few zones that hulls would save nothing */
    void add(CoverNet net, CoverQuery<?> query, long mostWork, boolean byMarkings) {
        String shape = shapeOf(net, query, byMarkings ? ANY_ZONES : query.mostZones(), mostWork);
        if (known.add(shape) && mostWork >= LEAST_STORED_WORK) {
            store.put(shape.getBytes(UTF_8), new byte[0]);
        }
    }

    private static String shapeOf(CoverNet net, CoverQuery<?> query, int mostZones, long mostWork) {
        CoverMode first = net.modes().getFirst();
        return KIND
                + List.of(
                        query.getClass().getSimpleName(),
                        mostZones,
                        mostWork,
                        net.tokenLimits().stream().sorted().toList(),
                        net.modes().stream()
                                .map(mode -> mode.transitions().size())
                                .sorted()
                                .toList(),
                        net.switches().size(),
                        net.surePaths().size(),
                        first.facts().size(),
                        // Goals on one slice differ in what their interfaces show, and so in size.
                        first.signals().stream().map(List::size).sorted().toList());
    }
}

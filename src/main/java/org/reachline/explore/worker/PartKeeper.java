package org.reachline.explore.worker;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.SearchEnvironment;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.states.part.PackedPart;
import org.reachline.states.part.PartName;

/**
 * Puts the parts of an owner that has counted into the store, a few at a time. If one cannot be made or stored it gives up, which costs
 * the graph but never the count. Used by that worker's thread.
 */
final class PartKeeper {
    private static final int MOST_UNDER_WAY = 4;

    private final SearchEnvironment environment;
    private final Actor worker;
    private final Iterator<PackedPart> parts;
    private final List<PartName> kept = new ArrayList<>();
    private int underWay;
    private boolean allCut;
    private boolean failed;

    PartKeeper(SearchEnvironment environment, Actor worker, Iterator<PackedPart> parts) {
        this.environment = environment;
        this.worker = worker;
        this.parts = parts;
    }

    /** Starts on one more part, and returns false if it must wait for the store or has no more to do. */
    boolean advance() {
        if (allCut || failed || underWay == MOST_UNDER_WAY) {
            return false;
        }
        failed = !OptionalWork.run("keeping the graph", () -> {
            allCut = !parts.hasNext();
            if (!allCut) {
                put(parts.next());
            }
        });
        return true;
    }

    boolean isDone() {
        return failed || (allCut && underWay == 0);
    }

    /** Returns the parts that are durable. After a failure, some states are in none. */
    List<PartName> kept() {
        return List.copyOf(kept);
    }

    private void put(PackedPart part) {
        PartName name = part.name();
        underWay++;
        worker.await(
                environment.onShelf(shelf -> shelf.parts().put(part)),
                durable -> {
                    underWay--;
                    if (durable) {
                        kept.add(name);
                    } else {
                        failed = true;
                    }
                },
                _ -> failed = true);
    }
}

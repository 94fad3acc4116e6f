package org.reachline.explore.coordinator;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.FileFinder;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.ReaderPatience;

/**
 * Goes on asking for the files that stranded checkpoints lack, while the search repeats their work. Silent holders cannot be told from
 * destroyed ones, so the search neither waits for them nor gives them up. Used by the coordinator's thread.
 */
final class StrandedWatch {
    private final SearchSession session;
    private final Checkpoints checkpoints;
    private final FileFinder finder;
    private final Set<Pointer.Stranded> sought = new HashSet<>();
    private final Set<Pointer.Stranded> found = new HashSet<>();

    /** A worker may not reach a holder that the coordinator does. So the search has ever longer between two returns. */
    private long restNanos = TimeUnit.SECONDS.toNanos(30);

    private long dueNanos;

    StrandedWatch(SearchSession session, Actor coordinator, Checkpoints checkpoints) {
        this.session = session;
        this.checkpoints = checkpoints;
        finder = new FileFinder(session, coordinator, ReaderPatience.ENDLESS, List.of());
        dueNanos = session.nanoTime();
    }

    void advance() {
        for (Pointer.Stranded one : checkpoints.stranded()) {
            if (sought.add(one)) {
                finder.find(one.missing(), _ -> found.add(one), () -> checkpoints.writeOff(one.pointer()));
            }
        }
        if (!checkpoints.stranded().isEmpty()) {
            finder.advance();
        }
    }

    /** Returns the checkpoint to go back to, if one with more than these states can now be read. */
    Optional<Pointer> takeFurtherThan(long states) {
        if (found.isEmpty() || session.nanoTime() - dueNanos < 0) {
            return Optional.empty();
        }
        Optional<Pointer.Stranded> furthest = checkpoints.stranded().stream()
                .filter(one -> found.contains(one) && one.pointer().states() > states)
                .findFirst();
        furthest.ifPresent(one -> {
            found.remove(one);
            sought.remove(one);
            dueNanos = session.nanoTime() + restNanos;
            restNanos *= 2;
        });
        return furthest.map(Pointer.Stranded::pointer);
    }
}

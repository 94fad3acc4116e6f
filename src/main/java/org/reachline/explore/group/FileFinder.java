package org.reachline.explore.group;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.reachline.explore.message.ReaderPatience;
import org.reachline.explore.message.StoredFile;
import org.reachline.platform.transport.Peer;

/**
 * Reads files from whichever of their holders can give them. Used by one actor's thread.
 *
 * <p>A holder that does not answer may be booting or busy, so it is asked again until it has been silent for longer than
 * the {@link ReaderPatience}. A holder that is known to be up is asked alone, and the others all at once. So a destroyed
 * machine delays only the files that nobody else has.
 */
public final class FileFinder {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final SearchSession session;
    private final Actor actor;
    private final ReaderPatience patience;
    private final Map<String, Peer> upByName = new HashMap<>();
    private final Map<Peer, Long> silentSinceNanos = new HashMap<>();
    private final Set<Peer> givenUp;
    private final List<Search> searches = new ArrayList<>();

    /** {@code up} are some nodes that were just heard from. */
    public FileFinder(SearchSession session, Actor actor, ReaderPatience patience, List<Peer> up) {
        this.session = session;
        this.actor = actor;
        this.patience = patience;
        givenUp = new LinkedHashSet<>(patience.givenUp());
        up.forEach(peer -> upByName.put(peer.name(), peer));
        upByName.put(session.environment().self().name(), session.environment().self());
    }

    /** Returns the nodes that were silent for too long. */
    public List<Peer> givenUp() {
        return List.copyOf(givenUp);
    }

    /** Runs one of the two actions in the end, as long as {@link #advance} is called now and then. */
    public void find(StoredFile file, Consumer<byte[]> onFound, Runnable onLost) {
        searches.add(new Search(file, onFound, onLost));
        advance();
    }

    /** Asks whoever is due to be asked. */
    public void advance() {
        List.copyOf(searches).forEach(Search::advance);
    }

    private boolean isUp(Peer peer) {
        return upByName.containsKey(peer.name()) && !silentSinceNanos.containsKey(peer);
    }

    private final class Search {
        private final String name;
        private final Consumer<byte[]> onFound;
        private final Runnable onLost;

        /** The holders that may still have a copy, this node first, and when each may be asked. */
        private final Map<Peer, Long> dueNanos = new LinkedHashMap<>();

        private final Set<Peer> asked = new HashSet<>();

        Search(StoredFile file, Consumer<byte[]> onFound, Runnable onLost) {
            name = file.name();
            this.onFound = onFound;
            this.onLost = onLost;
            // A node may have come back at another address.
            file.holders().stream()
                    .map(holder -> upByName.getOrDefault(holder.name(), holder))
                    .sorted(Comparator.comparing(
                            holder -> !holder.equals(session.environment().self())))
                    .forEach(holder -> dueNanos.put(holder, session.nanoTime()));
        }

        void advance() {
            dueNanos.keySet().stream()
                    .filter(holder -> !isUp(holder) && patience.nanosFor(holder) < 0)
                    .forEach(givenUp::add);
            dueNanos.keySet().removeIf(holder -> givenUp.contains(holder) && !isUp(holder));
            if (dueNanos.isEmpty()) {
                end(onLost);
                return;
            }
            Optional<Peer> up =
                    dueNanos.keySet().stream().filter(FileFinder.this::isUp).findFirst();
            for (Peer holder : up.map(List::of).orElseGet(() -> List.copyOf(dueNanos.keySet()))) {
                if (session.nanoTime() - requireNonNull(dueNanos.get(holder)) >= 0 && asked.add(holder)) {
                    ask(holder);
                }
            }
        }

        private void ask(Peer holder) {
            long askedNanos = session.nanoTime();
            actor.await(
                    session.files().read(name, holder),
                    content -> {
                        upByName.put(holder.name(), holder);
                        silentSinceNanos.remove(holder);
                        dueNanos.remove(holder);
                        content.ifPresent(bytes -> end(() -> onFound.accept(bytes)));
                    },
                    _ -> {
                        asked.remove(holder);
                        dueNanos.replace(holder, session.nanoTime() + RETRY_NANOS);
                        if (askedNanos - silentSinceNanos.computeIfAbsent(holder, _ -> askedNanos)
                                > patience.nanosFor(holder)) {
                            givenUp.add(holder);
                        }
                    });
        }

        private void end(Runnable action) {
            if (searches.remove(this)) {
                action.run();
            }
        }
    }
}

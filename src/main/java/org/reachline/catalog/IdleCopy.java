package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.ReadFailure;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.StoredCopy;
import org.reachline.catalog.raft.StoredRoster;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/**
 * What is known of this node's copy while no run starts on it. Any thread may ask, and one thread takes notes.
 *
 * <ul>
 *   <li>A copy that can be read but not written vouches for the others with what its files hold.
 *   <li>A copy that is damaged, or whose reads keep failing, is <em>unusable</em>. It vouches for nobody, and stays in
 *       place until a better one has answered. If its snapshot is whole, a recovery can start from it.
 * </ul>
 */
final class IdleCopy {
    private sealed interface State {}

    private record Unknown() implements State {}

    private record Sound(MemberStanding standing) implements State {}

    /** Has no standing if nothing can be salvaged. */
    private record Unusable(StoredCopy stored, @Nullable MemberStanding salvageable) implements State {}

    private final Transport transport;
    private final Listing listing;
    private final Duration patience;
    private final Stopwatch sinceReadsFail = Stopwatch.createUnstarted();
    private volatile State state = new Unknown();
    private volatile List<Peer> callers = List.of();

    /** Reads may fail for as long as the patience before the copy is unusable. */
    IdleCopy(Transport transport, Listing listing, Duration patience) {
        this.transport = transport;
        this.listing = listing;
        this.patience = patience;
    }

    /** Returns what the files held after the last start that failed. No run has changed them since. */
    Optional<MemberStanding> standing() {
        return state instanceof Sound(MemberStanding standing) ? Optional.of(standing) : Optional.empty();
    }

    CatalogRequest.Look.Reply look(Copy copy) throws IOException {
        return switch (state) {
            case Unknown _ -> CatalogRequest.Look.Reply.of(read(copy), false);
            case Sound(MemberStanding standing) -> CatalogRequest.Look.Reply.of(standing, false);
            case Unusable unusable -> CatalogRequest.Look.Reply.of(unusable.salvageable(), true);
        };
    }

    boolean isUnusable() {
        return state instanceof Unusable;
    }

    void hearOf(Group group) {
        callers = group.members();
    }

    /** Must be called before a run takes part in the catalog, and when the copy is given up. */
    void forget() {
        state = new Unknown();
        sinceReadsFail.reset();
    }

    void noteFailedStart(Copy copy, IOException failure) throws IOException {
        boolean unreadable = failure instanceof ReadFailure;
        if (!unreadable) {
            sinceReadsFail.reset();
        } else if (!sinceReadsFail.isRunning()) {
            sinceReadsFail.start();
        }
        if (failure instanceof DamageException
                || (unreadable && sinceReadsFail.elapsed().compareTo(patience) >= 0)) {
            state = unusable(copy);
            return;
        }
        try {
            state = unreadable ? new Unknown() : new Sound(read(copy));
        } catch (IOException _) {
            state = new Unknown();
        }
    }

    /** Tells whether the copy is unusable, and another holds all that it knew to be committed. Blocks for a while. */
    boolean canBeReplaced(Copy copy) throws IOException {
        if (!(state instanceof Unusable unusable)) {
            return false;
        }
        List<Peer> nodes = Stream.of(
                        listing.members(),
                        callers,
                        unusable.stored().roster().group().members())
                .flatMap(List::stream)
                .distinct()
                .toList();
        return Census.take(transport, nodes)
                .hasCopyThatReaches(copy.generation(), copy.readWatermark().position());
    }

    /** Returns what is left of an unusable copy, if anything is. */
    Optional<Table> salvage() throws IOException {
        return state instanceof Unusable unusable && unusable.salvageable() != null
                ? Optional.of(unusable.stored().salvage())
                : Optional.empty();
    }

    private MemberStanding read(Copy copy) throws IOException {
        return new StoredCopy(transport.self(), copy, StoredRoster.read(copy, listing), listing).standing();
    }

    private Unusable unusable(Copy copy) throws IOException {
        Roster roster;
        try {
            roster = StoredRoster.read(copy, listing);
        } catch (DamageException | ReadFailure _) {
            List<Peer> listed = listing.members().isEmpty() ? List.of(transport.self()) : listing.members();
            Group guess = new Group(copy.generation(), listed);
            roster = Roster.presume(guess, Position.NONE, listing).knownBy(List.of(listing.certificate()));
        }
        StoredCopy stored = new StoredCopy(transport.self(), copy, roster, listing);
        try {
            return new Unusable(stored, stored.salvageable());
        } catch (DamageException | ReadFailure _) {
            return new Unusable(stored, null);
        }
    }
}

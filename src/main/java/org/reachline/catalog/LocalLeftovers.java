package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.leftover.LeftoverCopies;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Lineage;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.raft.Salvage;
import org.reachline.platform.transport.Peer;

/** This node's copies that no group uses, as the leader gets to see them. */
final class LocalLeftovers implements LeftoverCopies {
    private final LocalCopyManager copies;
    private final Seat seat;
    private final Duration patience;

    /** The copies of which the last {@link #open} gave all that they ever held. */
    private final Set<HeldCopy> readWhole = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private final Map<HeldCopy, Stopwatch> sinceReadsFail = Collections.synchronizedMap(new WeakHashMap<>());

    /** Reads may fail for as long as the patience, before what lies in front of them is merged alone. */
    LocalLeftovers(LocalCopyManager copies, Seat seat, Duration patience) {
        this.copies = copies;
        this.seat = seat;
        this.patience = patience;
    }

    /** Has none until this node has a list that is surely this cluster's, since only that tells whose a copy is. */
    @Override
    public List<Copy> list() {
        return seat.roster()
                        .filter(seat.listing()::allows)
                        .map(seat.listing()::trustIn)
                        .equals(Optional.of(Listing.Trust.PROVEN))
                ? copies.leftovers().stream().map(HeldCopy::copy).toList()
                : List.of();
    }

    @Override
    public Map<String, Path> retired() {
        return copies.retired();
    }

    @Override
    public void reopen(String name) throws IOException {
        copies.reopen(name);
    }

    @Override
    public boolean isAboutToGrow() {
        return seat.roster().filter(copies::holdsCopyOfOthersThan).isPresent();
    }

    @Override
    public Table open(Copy copy) throws IOException {
        HeldCopy held = find(copy).orElseThrow(() -> new IOException(copy.folder() + " is no leftover"));
        readWhole.remove(held);
        if (copies.inspectOrMend(held).condition() == CopySummary.Condition.PARTLY_READ
                && sinceReadsFail
                                .computeIfAbsent(held, _ -> Stopwatch.createStarted())
                                .elapsed()
                                .compareTo(patience)
                        < 0) {
            throw new IOException("its log cannot be read");
        }
        Salvage found = held.salvage();
        if (found.whole()) {
            readWhole.add(held);
        }
        return found.table();
    }

    @Override
    public boolean isSurelyOwn(Copy copy) {
        return find(copy).filter(copies::isSurelyOwn).isPresent();
    }

    @Override
    public boolean isStillNeeded(Copy copy) throws IOException {
        Optional<HeldCopy> held = find(copy);
        return held.isPresent() && copies.isOnlyOriginalOfMember(held.get());
    }

    @Override
    public void release(Copy copy, String name) throws IOException {
        Optional<HeldCopy> held = find(copy).filter(readWhole::contains);
        if (held.isPresent()) {
            copies.discard(held.get(), name);
        }
    }

    @Override
    public Set<Peer> nodes() {
        return Stream.concat(
                        seat.listing().members().stream().map(Group::addressOf),
                        seat.roster().stream().flatMap(roster -> roster.seen().stream()))
                .collect(Collectors.toSet());
    }

    @Override
    public Lineage lineage() {
        return seat.lineage();
    }

    private Optional<HeldCopy> find(Copy copy) {
        return copies.leftovers().stream()
                .filter(held -> held.copy().equals(copy))
                .findAny();
    }
}

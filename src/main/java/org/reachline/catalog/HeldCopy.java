package org.reachline.catalog;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Birthmark;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.disk.DamageException;
import org.reachline.catalog.disk.ReadFailure;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Holding;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.Salvage;
import org.reachline.catalog.raft.StoredCopy;
import org.reachline.platform.transport.Peer;

/** A copy on this node's disk, and what is known of it for as long as nothing runs on it. Thread-safe. */
final class HeldCopy {
    private final Copy copy;
    private final CopyLabel label;
    private final boolean guessed;

    /** Is replaced in case of doubt, so that an inspection which is under way leaves nothing behind. */
    private volatile AtomicReference<@Nullable CopySummary> summary = new AtomicReference<>();

    private HeldCopy(Copy copy, CopyLabel label, boolean guessed) {
        this.copy = copy;
        this.label = label;
        this.guessed = guessed;
    }

    /**
     * Reads a copy's label. If that is damaged, the copy is of the list that was stored beside it. Without one it is
     * {@linkplain #isGuessed guessed} to be of the connection file's members, or else of this node.
     */
    static HeldCopy of(Copy copy, CatalogFolder folder, Listing listing, Peer self) throws IOException {
        try {
            return new HeldCopy(copy, copy.readLabel(listing), false);
        } catch (DamageException | ReadFailure _) {
            Optional<Roster> beside = folder.current().contains(copy) ? folder.readRoster() : Optional.empty();
            Group guess = new Group(listing.members().isEmpty() ? List.of(self) : listing.members());
            return new HeldCopy(
                    copy, new CopyLabel(copy.groupOfLog(), beside.orElse(Roster.first(guess))), beside.isEmpty());
        }
    }

    /** Tells whether nothing on the disk says whose this copy is. */
    boolean isGuessed() {
        return guessed;
    }

    Holding as(CopySummary found) throws IOException {
        return new Holding(found, guessed ? null : label.roster(), found.intact() && new Birthmark(copy).isGenuine());
    }

    Salvage salvage() throws IOException {
        return Salvage.of(copy, label.group());
    }

    Copy copy() {
        return copy;
    }

    CopyLabel label() {
        return label;
    }

    /** Returns what the last inspection found. */
    Optional<CopySummary> summary() {
        return Optional.ofNullable(summary.get());
    }

    /** Reads all files, unless they were sound at an earlier call. */
    CopySummary inspect() throws IOException {
        AtomicReference<@Nullable CopySummary> slot = summary;
        CopySummary found = slot.get();
        if (found == null || found.condition() != CopySummary.Condition.READ) {
            found = StoredCopy.inspect(copy, label.group());
            slot.set(found);
        }
        return found;
    }

    StoredCopy read() throws IOException {
        return StoredCopy.read(copy, label.group());
    }

    /** Takes over what is known of a copy that has moved here. */
    void succeed(HeldCopy moved) {
        if (label.equals(moved.label)) {
            summary = moved.summary;
        }
    }

    /** Has the next inspection read all files again. */
    void doubt() {
        summary = new AtomicReference<>();
    }
}

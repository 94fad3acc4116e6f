package org.reachline.catalog;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.disk.Birthmarks;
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
    /** Damage may pass, and is looked at again. But a founder that could not wait for one reading must find its outcome. */
    private static final int READINGS_FOR_WHICH_DAMAGE_STANDS = 10;

    private record Finding(CopySummary summary, long standsUntilNanos) {
        boolean stands() {
            return summary.condition() == CopySummary.Condition.READ || System.nanoTime() - standsUntilNanos < 0;
        }
    }

    private final Copy copy;
    private final CopyLabel label;
    private final boolean guessed;

    /** Is replaced in case of doubt, so that an inspection which is under way leaves nothing behind. */
    private volatile AtomicReference<@Nullable Finding> summary = new AtomicReference<>();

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

    Holding as(CopySummary found, Birthmarks marks) throws IOException {
        return new Holding(found, guessed ? null : label.roster(), found.intact() && marks.vouchFor(copy));
    }

    Salvage salvage() throws IOException {
        return Salvage.of(copy, label);
    }

    Copy copy() {
        return copy;
    }

    CopyLabel label() {
        return label;
    }

    /** Returns what the last inspection found. */
    Optional<CopySummary> summary() {
        return Optional.ofNullable(summary.get()).map(Finding::summary);
    }

    /**
     * Reads all files, unless an earlier finding stands.
     *
     * @param mend is called if the copy is unusable, and tells whether to read it again
     */
    CopySummary inspect(BooleanSupplier mend) throws IOException {
        AtomicReference<@Nullable Finding> slot = summary;
        Finding last = slot.get();
        if (last != null && last.stands()) {
            return last.summary();
        }
        long beganNanos = System.nanoTime();
        CopySummary found = StoredCopy.inspect(copy, label.group());
        if (found.condition() == CopySummary.Condition.UNUSABLE && mend.getAsBoolean()) {
            found = StoredCopy.inspect(copy, label.group());
        }
        long nowNanos = System.nanoTime();
        slot.set(new Finding(found, nowNanos + READINGS_FOR_WHICH_DAMAGE_STANDS * (nowNanos - beganNanos)));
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

package org.reachline.catalog;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.disk.Notebook;
import org.reachline.catalog.guard.Floor;
import org.reachline.catalog.guard.Guard;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.protocol.RunNote;
import org.reachline.catalog.raft.Admission;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a member go on from its {@link RunNote} while another is silent, so that no leader can be confirmed and no group
 * founded. For one thread.
 *
 * <p>The note covers the runs on this machine, but the member may have run elsewhere since. Such a run began with a
 * founding, which closes a majority, or with a survey, which gives new tickets to a majority without this member. So there
 * was none if enough members to make a majority with this one still have the tickets in its note.
 *
 * <p>A recovery closes only the members that answer. So it first waits out the {@link #LONGEST_BREAK}: whoever resumes after
 * it was still running, with a majority, when it began.
 */
final class Resumption {
    /** How long after the end of its run a member may still resume. */
    static final Duration LONGEST_BREAK = Duration.ofSeconds(30);

    private static final Logger LOG = LoggerFactory.getLogger(Resumption.class);

    private final Seat seat;
    private final LocalCopyManager copies;
    private final ReplicaRunner runner;
    private final Notebook notebook;

    Resumption(Seat seat, LocalCopyManager copies, ReplicaRunner runner, Notebook notebook) {
        this.seat = seat;
        this.copies = copies;
        this.runner = runner;
        this.notebook = notebook;
    }

    /** Tells whether it has admitted this member. */
    boolean resumeIfDue(Census census, MemberStanding own) throws IOException {
        if (seat.guard().isPresent() || runner.isChanging()) {
            return false;
        }
        RunNote note = notebook.last().orElse(null);
        if (note == null
                || census.electable().findAny().isPresent()
                || census.silent(note.members().members()).isEmpty()) {
            return false;
        }
        List<MemberStanding> witnesses = note.members().members().stream()
                .flatMap(member -> census.of(member).stream())
                .filter(node -> node.run() != null && note.isBorneOutBy(node.run()))
                .toList();
        boolean isBorneOut = !witnesses.isEmpty()
                && note.members()
                        .hasMajority(member ->
                                member.name().equals(own.node().name()) || census.has(member, witnesses::contains));

        return isBorneOut
                && notebook.isYoungerThan(LONGEST_BREAK)
                && resume(note, requireNonNull(witnesses.getFirst().roster()));
    }

    private boolean resume(RunNote note, Roster roster) throws IOException {
        HeldCopy held = copies.currentOf(note.group()).orElse(null);
        if (held == null) {
            return false;
        }
        CopySummary copy = copies.inspectOrMend(held);
        Guard guard = new Guard(note.group().random());
        if (!copy.intact() || copy.last().compareTo(note.log()) < 0 || !seat.rejoin(Optional.empty(), guard, roster)) {
            return false;
        }
        LOG.debug("This catalog member goes on from {}", note);
        guard.admit(new Floor(Math.max(note.term(), copy.last().term()), copy.last()));
        runner.rejoin(new Admission(CopyLabel.ofRun(note.group(), roster), note.members(), guard), false);
        return true;
    }
}

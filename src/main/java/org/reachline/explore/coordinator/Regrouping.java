package org.reachline.explore.coordinator;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.shard.ShardMap;
import org.reachline.model.task.CheckOptions;

/** Enlists and dismisses the workers of a running search, and moves shards between them as the {@link Balancer} advises. Used by the coordinator's thread. */
final class Regrouping {
    private final SearchSession session;
    private final CheckOptions options;
    private final SearchController.Parts parts;
    private final Poller poller;
    private final Balancer balancer;
    private final TeamPolicy team;
    private final SearchSaves saves;

    /** Goes on with the search. */
    private final Runnable search;

    private final long startNanos;
    private final Set<SearchParty> formerOwners = new HashSet<>();
    private boolean moving;

    Regrouping(
            SearchSession session,
            CheckOptions options,
            SearchController.Parts parts,
            Poller poller,
            Balancer balancer,
            TeamPolicy team,
            SearchSaves saves,
            Runnable search) {
        this.session = session;
        this.options = options;
        this.parts = parts;
        this.poller = poller;
        this.balancer = balancer;
        this.team = team;
        this.saves = saves;
        this.search = search;
        startNanos = session.nanoTime();
    }

    /** While shards move, one wave may count some of them twice. */
    boolean isMoving() {
        return moving;
    }

    /** Changes the owners or their shards if that is due, and then goes on with the search. */
    void adjust() {
        WorkerRoster roster = parts.roster();
        boolean spread = options.spread() > 0 || parts.spill().spilling();
        if (!parts.checkpoints().busy()) {
            dismissUnwanted();
        }
        List<SearchParty> available = roster.within(parts.handle().members());
        if (team.staysTogether() && available.containsAll(balancer.current().owners())) {
            poller.afterPause(search);
            return;
        }
        boolean young =
                session.nanoTime() - startNanos < session.environment().limits().aloneNanos();
        if (spread || !young || available.isEmpty()) {
            roster.enlist(
                    parts.handle().members(),
                    spread || balancer.needsAllMembers()
                            ? Integer.MAX_VALUE
                            : Math.clamp(4L * balancer.usefulOwners() - 3, 1, Integer.MAX_VALUE),
                    () -> {});
        }
        if (parts.spill().spilling()) {
            adjustSpilledGroup(available);
            return;
        }
        List<SearchParty> wanted = balancer.choose(available, spread);
        if (!wanted.isEmpty()
                && !awaitsCheckpoint(wanted)
                && balancer.wantsSurvey(wanted, parts.ledger().busyNanos(), roster.anyJoining())) {
            survey(wanted);
        } else {
            poller.afterPause(search);
        }
    }

    /** Whether a move to some owners should wait, so that the checkpoint before it takes the place of a regular one. */
    private boolean awaitsCheckpoint(List<SearchParty> wanted) {
        return saves.savesBeforeMove()
                && (parts.checkpoints().busy()
                        || (saves.spacing.defersMove(session.nanoTime()) && !balancer.needsAllMembers()))
                && new HashSet<>(wanted).containsAll(balancer.current().owners());
    }

    /** A worker that has given all its shards away still holds their sets and caches, so a new one takes its place. */
    private void dismissUnwanted() {
        Set<SearchParty> staying =
                new HashSet<>(parts.roster().within(parts.handle().members()));
        staying.removeAll(formerOwners);
        formerOwners.clear();
        staying.addAll(balancer.current().owners());
        parts.roster().retain(staying);
    }

    private void adjustSpilledGroup(List<SearchParty> available) {
        WaveOrder.Assign current = balancer.current();
        long states = parts.ledger().heldStates();
        boolean mayWait = available.containsAll(current.owners());
        boolean due =
                available.size() > current.owners().size() || parts.spill().divisionDue(states, available.size());
        if (available.isEmpty() || parts.roster().anyJoining() || (mayWait && !(due && balancer.waited()))) {
            poller.afterPause(search);
            return;
        }
        divideByBits(available, search);
    }

    void divideByBits(List<SearchParty> owners, Runnable then) {
        WaveOrder.Assign current = balancer.current();
        long states = parts.ledger().heldStates();
        parts.waves().send(current.owners(), new WaveOrder.Survey(balancer.sampleSize(owners.size())), status -> {
            ShardMap map = parts.spill().divide(status.notesOf(Note.Surveyed.class), states, owners.size());
            move(new WaveOrder.Assign(current.epoch() + 1, owners, map), then);
        });
    }

    private void survey(List<SearchParty> wanted) {
        WaveOrder.Survey order = new WaveOrder.Survey(balancer.sampleSize(wanted.size()));
        parts.waves()
                .send(
                        balancer.current().owners(),
                        order,
                        status -> balancer.propose(
                                        wanted,
                                        status.notesOf(Note.Surveyed.class),
                                        parts.ledger().busyNanos(),
                                        parts.roster()::roomBytes)
                                .ifPresentOrElse(this::moveAndSearch, search));
    }

    private void move(WaveOrder.Assign assignment, Runnable then) {
        long heldNanos = session.nanoTime();
        poller.settle(before -> {
            moving = true;
            formerOwners.addAll(balancer.current().owners());
            parts.waves()
                    .send(
                            parts.roster().ready(),
                            parts.withPast(assignment),
                            _ -> poller.settle(after -> {
                                moving = false;
                                checkState(
                                        Arrays.equals(before.states(), after.states()), "states were lost in a move");
                                balancer.adopt(
                                        assignment,
                                        session.nanoTime() - heldNanos,
                                        parts.ledger().busyNanos());
                                then.run();
                            }));
        });
    }

    private void moveAndSearch(WaveOrder.Assign assignment) {
        if (saves.savesBeforeMove() && !parts.checkpoints().busy()) {
            saves.saveAndHold(checkpoint -> move(
                    assignment,
                    () -> parts.waves().send(assignment.owners(), new WaveOrder.Match(checkpoint), _ -> search.run())));
        } else {
            move(assignment, search);
        }
    }
}

package org.reachline.explore.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.reachline.explore.Assignment;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.message.WaveReport;
import org.reachline.explore.shard.SetOrder;
import org.reachline.platform.transport.Peer;

/**
 * Has the owners of a finished count carry out {@link SetOrder}s, one list at a time. Their shards stay where they are. If a node
 * is lost, the next attempt makes its shards again, and gives its orders anew. Used by the coordinator's thread.
 */
final class CountedOwners {
    private final SearchController.Parts parts;
    private final Poller poller;
    private final WaveOrder.Assign assignment;
    private final List<SetOrder.Answer> answers = new ArrayList<>();
    private final boolean searchBackward;
    private final long countedBytes;
    private boolean turned;

    CountedOwners(SearchController.Parts parts, Poller poller, WaveOrder.Assign counted, boolean searchBackward) {
        this.searchBackward = searchBackward;
        this.parts = parts;
        this.poller = poller;
        countedBytes = parts.handle().progress().memoryBytes();
        assignment = new WaveOrder.Assign(counted.epoch() + 1, counted.owners(), counted.map());
    }

    /** Whether they can take orders at all. */
    boolean searchBackward() {
        return searchBackward;
    }

    /**
     * Whether they should leave the paths to the coordinator, which has this much memory. They stay on nodes that the group
     * has lost only if it could not hold their states, since a trace might then be left out.
     */
    boolean areWantedBack(long ownBytes) {
        Set<Peer> members =
                parts.handle().members().stream().map(Assignment.Member::peer).collect(Collectors.toSet());
        return fitInto(ownBytes)
                && (parts.handle().suspending() || !members.containsAll(SearchParty.nodesOf(assignment.owners())));
    }

    int nodes() {
        return SearchParty.nodesOf(assignment.owners()).size();
    }

    /** Whether neither more memory nor the disk could give them more room. */
    boolean haveAllRoom() {
        return parts.spill().isExhausted();
    }

    boolean areOnDisk() {
        return parts.spill().spilling();
    }

    /** Whether this much memory could hold all their states. */
    boolean fitInto(long bytes) {
        return !areOnDisk() && countedBytes <= bytes;
    }

    /** Gives all the answers to some orders, once they are done. A search for a path is done with its first answer. */
    void run(List<SetOrder> orders, Consumer<List<SetOrder.Answer>> then) {
        if (!turned) {
            turned = true;
            parts.waves().send(parts.roster().ready(), new WaveOrder.TurnBackward(assignment), _ -> run(orders, then));
            return;
        }
        SetOrder last = orders.getLast();
        parts.waves().send(parts.roster().ready(), new WaveOrder.OnSets(orders), status -> {
            if (status.pendingMarkings() > 0 || last.needsBatches()) {
                work(last, then);
            } else {
                finish(then);
            }
        });
    }

    /** Hears of the answer to every wave. */
    void record(WaveReport status) {
        status.notesOf(Note.Answered.class).forEach(note -> answers.add(note.answer()));
    }

    private void work(SetOrder last, Consumer<List<SetOrder.Answer>> then) {
        poller.poll(WaveOrder.Phase.EXPAND, status -> {
            boolean found = last instanceof SetOrder.Seek && !answers.isEmpty();
            if (found || (status.pendingMarkings() == 0 && parts.ledger().seemsSettled())) {
                poller.settle(cut -> {
                    if (found || cut.pendingMarkings() == 0) {
                        finish(then);
                    } else {
                        work(last, then);
                    }
                });
            } else {
                poller.afterPause(() -> work(last, then));
            }
        });
    }

    private void finish(Consumer<List<SetOrder.Answer>> then) {
        List<SetOrder.Answer> given = List.copyOf(answers);
        answers.clear();
        then.accept(given);
    }
}

package org.reachline.explore.coordinator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.SearchPast;
import org.reachline.explore.message.Spill;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.message.WaveReport;
import org.reachline.platform.transport.Peer;

/**
 * The workers of an attempt, as they follow the members that it is given. New ones prepare in the background, while the
 * others search. Used by the coordinator's thread.
 */
final class WorkerRoster {
    /** A group with so many threads hardly misses one. */
    private static final int LEAST_TO_SPARE = 24;

    private final SearchSession session;
    private final Waves waves;
    private final List<SearchParty> ready = new ArrayList<>();
    private final List<SearchParty> joining = new ArrayList<>();
    private final Map<Peer, Long> roomBytes = new HashMap<>();
    private int nextNumber;
    private byte[] encoding = {};
    private @Nullable Spill spill;
    private boolean maySpare;
    private int firstNumber;

    WorkerRoster(SearchSession session, Waves waves) {
        this.session = session;
        this.waves = waves;
    }

    /** Sets how the workers that will join hold their states. There is none at present. */
    void equip(byte[] newEncoding, @Nullable Spill newSpill, boolean maySpareThread) {
        roomBytes.clear();
        maySpare = maySpareThread;
        encoding = newEncoding;
        spill = newSpill;
    }

    /** Whether it leaves one thread of the coordinator's node without a worker, for the paths. */
    boolean sparesThread(List<Assignment.Member> members) {
        return maySpare
                && members.stream().mapToInt(Assignment.Member::threads).sum() >= LEAST_TO_SPARE
                && members.stream()
                        .anyMatch(member -> member.threads() > 0
                                && member.peer().equals(session.environment().self()));
    }

    /** Whether a worker has been dismissed with all the others. */
    boolean isFormer(int worker) {
        return worker >= 0 && worker < firstNumber;
    }

    /** Returns the workers that have joined and not left, oldest first. */
    List<SearchParty> ready() {
        return List.copyOf(ready);
    }

    /** Returns the memory that a node had free for its workers. One that has had none is taken to be like this one. */
    long roomBytes(Peer node) {
        return roomBytes.getOrDefault(node, session.environment().memory().surelyGrantedBytes());
    }

    boolean anyJoining() {
        return !joining.isEmpty();
    }

    /** Returns the ready workers that fit into some members' threads, oldest first. */
    List<SearchParty> within(List<Assignment.Member> members) {
        Map<Peer, Integer> room = threadsOf(members);
        return ready.stream()
                .filter(seat -> room.merge(seat.node(), -1, Integer::sum) >= 0)
                .toList();
    }

    /** Makes workers join on some members' free threads, until there are {@code most} on them. */
    void enlist(List<Assignment.Member> members, int most, Runnable then) {
        enlist(members, most, new WaveOrder.Join(session.plan(), encoding, spill), _ -> then.run());
    }

    /** Calls a worker on each of the members' threads, and gives what those hold of earlier attempts. The others can only be dismissed. */
    void muster(List<Assignment.Member> members, Consumer<Muster> then) {
        enlist(
                members,
                Integer.MAX_VALUE,
                new WaveOrder.Muster(session.plan()),
                status -> then.accept(new Muster(
                        ready(),
                        status.notesOf(Note.Survived.class).stream()
                                .map(Note.Survived::shards)
                                .toList())));
    }

    /** Names the workers since all were last dismissed. */
    SearchPast.Start start() {
        return new SearchPast.Start(session.attempt(), firstNumber);
    }

    private void enlist(List<Assignment.Member> members, int most, WaveOrder call, Consumer<WaveReport> then) {
        Map<Peer, Integer> room = threadsOf(members);
        int present = 0;
        for (List<SearchParty> seats : List.of(ready, joining)) {
            for (SearchParty seat : seats) {
                present += room.merge(seat.node(), -1, Integer::sum) >= 0 ? 1 : 0;
            }
        }
        List<SearchParty> newcomers = new ArrayList<>();
        for (Assignment.Member member : members) {
            while (present + newcomers.size() < most && room.merge(member.peer(), -1, Integer::sum) >= 0) {
                newcomers.add(new SearchParty(nextNumber++, member.peer()));
            }
        }
        joining.addAll(newcomers);
        waves.send(newcomers, call, status -> {
            status.notesOf(Note.Room.class).forEach(free -> roomBytes.merge(free.node(), free.bytes(), Math::max));
            joining.removeAll(new HashSet<>(newcomers));
            ready.addAll(newcomers);
            then.accept(status);
        });
    }

    /** Dismisses the ready workers but some. No wave is on its way through them, and they hold nothing, so their loss is no fault. */
    void retain(Set<SearchParty> staying) {
        List<SearchParty> leaving =
                ready.stream().filter(seat -> !staying.contains(seat)).toList();
        ready.retainAll(staying);
        waves.tell(leaving, new WaveOrder.Leave());
    }

    /** Abandons all that is under way, and dismisses every worker. */
    void dismissAll(Runnable then) {
        waves.cancelAll();
        firstNumber = nextNumber;
        // This may overtake the order to join. Such a worker leaves when it hears no more.
        waves.tell(joining, new WaveOrder.Leave());
        List<SearchParty> leaving = ready();
        ready.clear();
        joining.clear();
        waves.send(leaving, new WaveOrder.Leave(), _ -> then.run());
    }

    private Map<Peer, Integer> threadsOf(List<Assignment.Member> members) {
        Map<Peer, Integer> threads = new HashMap<>();
        members.forEach(member -> threads.merge(member.peer(), member.threads(), Integer::sum));
        if (sparesThread(members)) {
            threads.merge(session.environment().self(), -1, Integer::sum);
        }
        Spill limit = spill;
        if (limit != null) {
            threads.replaceAll((_, count) -> Math.min(count, limit.workersPerNode()));
        }
        return threads;
    }
}

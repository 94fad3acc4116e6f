package org.reachline.explore.forward;

import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.RoundWork;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.SharedFrontier;
import org.reachline.explore.tables.SharedOffers;
import org.reachline.explore.tables.TableStretch;
import org.reachline.platform.concurrent.Crew;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.SetGraph;

/**
 * The threads that search and count for an owner of all shards. They share its markings, diagram nodes and frontier, and each has memos
 * of its own. Used by the owner's thread, which is a member too. The figures are in {@code journal/shared-tables.md}.
 *
 * <p>They work in <i>bursts</i>. A burst ends after some time, or when nodes must be collected or a table must grow. In between, the
 * owner has all that the members counted and saw, and uses its tables as if it were alone.
 */
final class SearchTeam {
    private static final int MOST_THREADS = 64;

    /** A helper is taken on only if there is this much room for its memos and young nodes. */
    private static final long BYTES_PER_HELPER = 24 << 20;

    /** A burst ends with a wait for its slowest member, and the coordinator waits for the burst. So it is a part of the time so far. */
    private static final int BURSTS_PER_AGE = 16;

    private static final int LONGEST_NANOS_PER_UNIT_OF_PORTION = 8_000;

    /** Markings that are being expanded do not see each other's successors, so each member takes fewer than one thread alone. */
    private static final int WORK_AT_ONCE = 2_000;

    private final Expander owner;
    private final MarkingStore store;
    private final GrowthWatch growth;
    private final WorkLimits portions;
    private final MemoryAccount memory;
    private final Crew crew;
    private final List<TeamMember> members = new ArrayList<>();
    private final long startNanos = System.nanoTime();
    private List<SharedOffers> offers = List.of();
    private @Nullable SharedFrontier offersFrontier;
    private int affordable = MOST_THREADS;
    private long idleNanos;

    SearchTeam(Expander owner, MarkingStore store, GrowthWatch growth, WorkLimits portions, MemoryAccount memory) {
        this.owner = owner;
        this.store = store;
        this.growth = growth;
        this.portions = portions;
        this.memory = memory;
        crew = owner.graph.sets().crew();
    }

    boolean hasHelpers() {
        return members.size() > 1;
    }

    /** Returns a graph for each thread of the crew. */
    List<SetGraph> graphs() {
        return hasHelpers()
                ? members.stream().map(member -> member.expander.graph).toList()
                : List.of(owner.graph);
    }

    long heldBytes() {
        return members.stream().mapToLong(member -> member.memory.heldBytes()).sum();
    }

    /** Returns for how long the helpers have been busy since the last call. */
    long takeHelpedNanos() {
        long nanos = Math.max(0, crew.takeHelpedNanos() - idleNanos);
        idleNanos = 0;
        return nanos;
    }

    /** Takes on so many threads, as far as the memory allows. The states have the first claim on that, so helpers leave for good as it fills. */
    void resize(int threads) {
        if (hasHelpers() && memory.roomBytes() < heldBytes() / 2 + memory.heldBytes() / 16) {
            affordable = members.size() / 2;
        }
        int wanted = Math.min(threads, affordable);
        if (wanted > crew.size()) {
            long more = (memory.roomBytes() - memory.heldBytes() / 8) / BYTES_PER_HELPER;
            wanted = Math.clamp(crew.size() + more, crew.size(), wanted);
        }
        while (wanted > 1 && members.size() < wanted) {
            addMember();
        }
        while (members.size() > (wanted > 1 ? wanted : 0)) {
            dropMember();
        }
    }

    /** Expands pending states for one burst, and returns the work. It has helpers. */
    @SuppressWarnings("ReferenceEquality") // The offers belong to that frontier's ports.
    long search() {
        SharedFrontier frontier = store.share(members.size());
        if (frontier != offersFrontier) {
            offersFrontier = frontier;
            offers = IntStream.range(0, members.size())
                    .mapToObj(index ->
                            new SharedOffers(store, members.get(index).expander.graph, frontier.port(index), memory))
                    .toList();
        }
        burst((index, shouldEnd) ->
                members.get(index).search(frontier, frontier.port(index), offers.get(index), shouldEnd));
        offers.forEach(SharedOffers::returnRoom);
        store.growFullTables(crew);
        offers.forEach(SharedOffers::addPostponed);
        RoundWork work = RoundWork.NONE;
        for (int index = 0; index < members.size(); index++) {
            work = work.plus(members.get(index).work);
            idleNanos += frontier.port(index).takeIdleNanos();
        }
        store.frontier.recordBurst(work);
        return work.first() + work.repeated();
    }

    /** Counts the markings of some stretches for one burst. It has helpers. */
    void count(Deque<TableStretch> stretches, @Nullable MarkingLister lister, boolean unseen) {
        AtomicBoolean over = new AtomicBoolean();
        burst((index, shouldEnd) -> {
            Expander expander = members.get(index).expander;
            while (!over.get() && expander.countSome(stretches, lister, unseen) > 0) {
                if (shouldEnd.getAsBoolean()) {
                    over.set(true);
                }
            }
        });
        members.forEach(member -> member.expander.pauseCounting(stretches));
    }

    /** Gives the owner the members' work on each shard. */
    void gatherMeters() {
        members.forEach(member -> owner.meter.takeAll(member.expander.meter));
    }

    /** Ends the threads, and frees the members' memory. */
    void close() {
        crew.resize(1);
        members.forEach(member -> member.memory.close());
    }

    /** A member's part of a burst. It asks after every few markings whether that should end. */
    @FunctionalInterface
    private interface Part {
        void run(int member, BooleanSupplier shouldEnd);
    }

    private void burst(Part part) {
        long longestNanos = (long) LONGEST_NANOS_PER_UNIT_OF_PORTION * portions.work();
        long nowNanos = System.nanoTime();
        long endNanos = nowNanos + Math.min((nowNanos - startNanos) / BURSTS_PER_AGE, longestNanos);
        long markings = store.size();
        try {
            crew.run(index -> {
                Expander expander = members.get(index).expander;
                expander.counting.follow(owner.counting);
                part.run(index, () -> {
                    Interruption.poll();
                    return expander.graph.sets().tidyAndAskToCollect(1, markings) || System.nanoTime() - endNanos > 0;
                });
            });
        } finally {
            members.forEach(member -> owner.goals.takeAll(member.expander.goals));
        }
        for (TeamMember member : members) {
            store.count(member.expander.visits.counts);
            owner.counting.takeAll(member.expander.counting);
        }
    }

    private void addMember() {
        MemoryAccount own = memory.newAccount();
        try {
            SetGraph graph = members.isEmpty() ? owner.graph : owner.graph.newSibling(own);
            members.add(new TeamMember(
                    new Expander(graph, store, store.newVisits(graph), growth, Math.min(WORK_AT_ONCE, portions.work())),
                    own));
        } catch (RuntimeException | Error failure) {
            own.close();
            throw failure;
        }
    }

    private void dropMember() {
        TeamMember member = members.removeLast();
        owner.meter.takeAll(member.expander.meter);
        if (!members.isEmpty()) {
            owner.graph.sets().dropSibling();
        }
        member.memory.close();
        store.frontier.gather();
        offers = List.of();
        offersFrontier = null;
    }
}

package org.reachline.states.clocks;

import java.util.ArrayList;
import java.util.List;
import org.reachline.platform.concurrent.Crew;
import org.reachline.platform.memory.MemoryAccount;

/**
 * The nodes of the interned sets, which several {@link DiagramSets} may share. Any of their threads may ask for the {@link #garbage}.
 * All else needs them to be at rest.
 */
final class OldNodes {
    private static final int LEAST_WORDS_TO_COLLECT = 1 << 20;

    /** A collection keeps a team less busy than a search does, so it is put off for longer. */
    private static final long WORDS_PER_HELPER = 3 << 20;

    private static final int LEAST_WORDS_IF_SHORT = 1 << 14;
    private static final int GROWTH_BEFORE_COLLECTION = 3;

    final PageRange range;
    private final NodeIndex index;
    private final MemoryAccount memory;
    private final List<UniqueNodes> members = new ArrayList<>();
    private long liveWords;

    OldNodes(MemoryAccount memory) {
        this.memory = memory;
        range = new PageRange(NodeStore.FIRST_OLD, NodeStore.FIRST_YOUNG, memory);
        index = new NodeIndex(memory);
    }

    /** Returns the way by which a store on its range finds and adds nodes. */
    UniqueNodes join(NodeStore store) {
        index.share(!members.isEmpty());
        members.add(new UniqueNodes(store, index));
        return members.getLast();
    }

    void leave(UniqueNodes member) {
        members.remove(member);
        member.store.old.leave();
        index.share(members.size() > 1);
    }

    /** See {@link DiagramSets#garbage}. */
    double garbage(long usedWords, long roots) {
        long added = usedWords - liveWords;
        if (added < liveWords / 4 + LEAST_WORDS_IF_SHORT) {
            return 0;
        }
        long enough = usualGrowth() + roots;
        long roomWords = Math.min(memory.roomBytes() / Long.BYTES, range.freeAddresses());
        return roomWords < 2 * added ? Double.POSITIVE_INFINITY : (double) added / enough;
    }

    /** Whether the live nodes take a third of the addresses. */
    boolean isCrowded() {
        return liveWords > NodeStore.FIRST_YOUNG / 3;
    }

    /** No member has young nodes, and the crew has one thread for each. */
    void collect(ClockSets.Roots roots, Crew crew) {
        new Compactor(members, crew, memory).compact(roots);
        liveWords = members.getFirst().store.old.usedWordsOfRange();
        // The pages that will soon be needed again stay.
        range.trim(Math.min(usualGrowth(), memory.roomBytes() / (4 * Long.BYTES)));
    }

    /** Returns how many words are added between two collections, if there are few roots and there is room. */
    private long usualGrowth() {
        return Math.max(
                        LEAST_WORDS_TO_COLLECT + WORDS_PER_HELPER * (members.size() - 1),
                        GROWTH_BEFORE_COLLECTION * liveWords)
                - liveWords;
    }
}

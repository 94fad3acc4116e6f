package org.reachline.explore.worker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.shard.Shards;
import org.reachline.model.State;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.words.BlindSearch;

/**
 * Spends an owner's idle time on a {@link BlindSearch}, and sows some of the states that it meets. A deep, narrow graph is then
 * searched from many places at once. They are all reachable, so no count can change. Used by that worker's thread.
 *
 * <p>Only new states at its owner earn it further turns, so it ends when the search does.
 */
final class IdleScout implements AutoCloseable {
    private static final int STEPS_PER_TURN = 512;
    private static final int STEPS_PER_SEED = 128;
    private static final int WORK_PER_STEP = 16;
    private static final int TURNS_PER_FIND = 64;

    /** It takes about half a million steps to reach the far end of a scanned controller. See {@code journal/words-in-groups.md}. */
    private static final int MOST_STEPS = 2_000_000;

    /** The most memory that a scout holds. */
    private static final long BYTES = 96 << 20;

    /** The search has the first claim on the memory, so this many times the scout's need must be free. */
    private static final int ROOM_PER_BYTE = 4;

    private final long seed;
    private final MemoryAccount memory;
    private final List<State> seeds = new ArrayList<>();
    private @Nullable BlindSearch search;
    private long steps;

    /** The steps, and more for those that were dear. */
    private long effort;

    private long knownStates;
    private int turnsLeft = TURNS_PER_FIND;
    private boolean ended;

    IdleScout(SearchSession session, long seed) {
        this.seed = seed;
        memory = new MemoryAccount(session.environment().memory());
    }

    /** Takes a turn, and returns false if it has none. */
    boolean advance(Shards shards) {
        long states = Arrays.stream(shards.states()).sum();
        turnsLeft = states > knownStates ? TURNS_PER_FIND : turnsLeft;
        knownStates = states;
        yieldMemoryIfShort();
        if (ended || turnsLeft == 0) {
            return false;
        }
        turnsLeft--;
        try {
            takeTurn(shards);
        } catch (NoVerdictException | OutgrownException leftToTheSearch) {
            close();
        }
        seeds.forEach(shards::sow);
        seeds.clear();
        if (effort >= MOST_STEPS) {
            close();
        }
        return true;
    }

    private void takeTurn(Shards shards) {
        if (search == null) {
            memory.take(BYTES);
            search = shards.newScout(new MemoryAccount(new MemoryPool(BYTES)), seed);
        }
        for (long end = effort + STEPS_PER_TURN; effort < end; ) {
            effort += 1 + search.advance() / WORK_PER_STEP;
            if (++steps % STEPS_PER_SEED == 0) {
                seeds.add(search.state());
            }
        }
    }

    void yieldMemoryIfShort() {
        if (memory.roomBytes() < ROOM_PER_BYTE * BYTES) {
            close();
        }
    }

    @Override
    public void close() {
        ended = true;
        search = null;
        memory.close();
    }
}

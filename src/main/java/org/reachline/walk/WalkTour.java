package org.reachline.walk;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Switch;

/**
 * Spreads walks evenly over a model's configurations. It remembers the shortest known path into each, and each walk goes on from
 * the one in which the fewest moves have been made. The first walks are short, so that early failures get short traces.
 * The same seed and calls give the same walks. One thread uses it at a time, and several tours may share their nets.
 */
public final class WalkTour {
    private static final int FIRST_LENGTH = 64;
    private static final int MOST_DOUBLINGS = 7;
    private static final int LONGEST_WALK = 1 << 16;

    /** A steady walk may be so many times as long, since it must fill the line's buffers, and ends by itself once it repeats. */
    private static final int STEADY_FACTOR = 16;

    private final WalkNets nets;
    private final WalkListener listener;
    private final Walker walker;
    private final SplittableRandom random;

    /** For each configuration, the shortest known path that enters it. */
    private final @Nullable WalkPath[] entries;

    /** For each configuration, the cost of the walks that started there. */
    private final long[] effort;

    /** For each configuration, how many switches from it have not yet been seen open, and those switches at the front. */
    private final int[] unseenCounts;

    private final int[] @Nullable [] unseenSwitches;

    /** The configurations in which walks start, once a path into each is known. If it is empty, they start in all. */
    private BitSet focus = new BitSet();

    public WalkTour(WalkNets nets, long seed, WalkListener listener) {
        this.nets = nets;
        this.listener = listener;
        random = new SplittableRandom(seed);
        walker = new Walker(nets, new Scout());
        int configurations = nets.model().configurations().size();
        entries = new WalkPath[configurations];
        entries[nets.model().initial()] = new WalkPath();
        effort = new long[configurations];
        unseenCounts = new int[configurations];
        unseenSwitches = new int[configurations][];
    }

    /** Makes whole walks until they have {@link Walker#walk cost} about so many moves. A later call goes on with new ones. */
    public void run(long moves) {
        for (long left = moves; left > 0; ) {
            left -= walkOnce(WalkHabits.draw(nets.habitCount(), random));
        }
    }

    void focusOn(BitSet configurations) {
        focus = configurations;
    }

    Optional<WalkPath> entryOf(int configuration) {
        return Optional.ofNullable(entries[configuration]);
    }

    Stream<WalkPath> entries() {
        return Arrays.stream(entries).flatMap(Stream::ofNullable);
    }

    /** Takes over another tour's paths, where they are new or shorter. */
    void learnFrom(WalkTour other) {
        for (int configuration = 0; configuration < entries.length; configuration++) {
            WalkPath own = entries[configuration];
            WalkPath theirs = other.entries[configuration];
            entries[configuration] = theirs != null && (own == null || theirs.size() < own.size()) ? theirs : own;
        }
    }

    /** Makes a walk from the configuration that has had the least, and returns its {@link Walker#walk cost}. */
    long walkOnce(WalkHabits habits) {
        boolean focused = !focus.isEmpty() && focus.stream().allMatch(configuration -> entries[configuration] != null);
        int least = focused ? focus.nextSetBit(0) : nets.model().initial();
        WalkPath start = requireNonNull(entries[least]);
        for (int configuration = 0; configuration < entries.length; configuration++) {
            WalkPath entry = entries[configuration];
            if (entry != null && effort[configuration] < effort[least] && (!focused || focus.get(configuration))) {
                least = configuration;
                start = entry;
            }
        }
        // Each doubling is half as likely, so all lengths get equal work: short walks try many habits, and long ones
        // fill buffers.
        long length = (long) Math.max(FIRST_LENGTH, nets.get(least).transitions.length)
                << Integer.numberOfTrailingZeros(random.nextInt() | 1 << MOST_DOUBLINGS);
        length = habits.steady() ? length * STEADY_FACTOR : Math.min(length, effort[least]);
        long cost = walkOn(WalkStart.after(start), Math.clamp(length, FIRST_LENGTH, LONGEST_WALK), habits);
        effort[least] += cost;
        return cost;
    }

    /** Makes a walk from the end of a path, and returns its {@link Walker#walk cost}. */
    long walkOn(WalkStart start, int moves, WalkHabits habits) {
        return walker.walk(start, moves, habits, random);
    }

    /** Notes paths into configurations, also by switches that the walk does not take, and passes all on to the listener. */
    private final class Scout implements WalkListener {
        private boolean justEntered;

        @Override
        public void began(WalkState initial) {
            justEntered = true;
            listener.began(initial);
        }

        @Override
        public void arrived(WalkState state) {
            int configuration = state.configuration();
            int[] unseen = unseenSwitches[configuration];
            if (unseen == null) {
                unseen = state.net().switches.clone();
                unseenSwitches[configuration] = unseen;
                unseenCounts[configuration] = unseen.length;
            }
            if (justEntered) {
                for (int index : state.net().switches) {
                    noteEntry(state, index);
                }
                justEntered = false;
            } else if (unseenCounts[configuration] > 0) {
                int position = random.nextInt(unseenCounts[configuration]);
                if (noteEntry(state, unseen[position])) {
                    unseen[position] = unseen[--unseenCounts[configuration]];
                }
            }
            listener.arrived(state);
        }

        /** Returns false if the switch would give a shorter path, but is not open. */
        private boolean noteEntry(WalkState state, int switchIndex) {
            Switch change = nets.model().switches().get(switchIndex);
            WalkPath known = entries[change.target()];
            if (known != null && known.size() <= state.depth() + 1) {
                return true;
            }
            if (!change.guard().holds(state.marking())) {
                return false;
            }
            WalkPath path = state.path().first(state.depth());
            path.addSwitch(0, switchIndex);
            entries[change.target()] = path;
            return true;
        }

        @Override
        public void firing(WalkState before, long wait, int[] transitions, int count) {
            listener.firing(before, wait, transitions, count);
        }

        @Override
        public void switching(WalkState before, long wait, int switchIndex) {
            noteEntry(before, switchIndex);
            justEntered = true;
            listener.switching(before, wait, switchIndex);
        }

        @Override
        public void stuck(WalkState state) {
            listener.stuck(state);
        }

        @Override
        public void ended(WalkState last) {
            listener.ended(last);
        }

        @Override
        public boolean wantsToShuttle() {
            return listener.wantsToShuttle();
        }

        @Override
        public void shuttling(WalkState state) {
            listener.shuttling(state);
        }

        @Override
        public boolean wantsMore() {
            return listener.wantsMore();
        }
    }
}

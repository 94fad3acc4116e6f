package org.reachline.compose;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Images;
import org.reachline.compose.diagram.Sampler;
import org.reachline.model.Move;
import org.reachline.task.Witness;

/**
 * Looks for paths by walking at random, and keeps the shortest to each goal. It may find none, but a goal that is far
 * and hard to avoid, as most deadlocks are, costs it almost nothing. The same task always gets the same walks.
 */
final class RandomWalks implements AutoCloseable {
    private static final int FIRST_LENGTH = 256;
    private static final int MAX_LENGTH = 1 << 16;
    private static final int MAX_SWITCH_RARITY_BITS = 6;

    private final SymbolicTask task;
    private final Forest forest;
    private final SplittableRandom random = new SplittableRandom(0);
    private final Sampler sampler;
    private final Map<Target, Forest.Root> ends = new LinkedHashMap<>();
    private final Map<Target, Witness> shortest = new HashMap<>();

    RandomWalks(SymbolicTask task, Reachability reachability, List<Target> targets) {
        this.task = task;
        forest = task.forest;
        sampler = new Sampler(forest.meter, random);
        for (Target target : targets) {
            Mode mode = task.modes.get(target.goal().configuration());
            ends.put(target, forest.hold(target.select().applyAsInt(reachability.moments(mode))));
        }
    }

    /** Walks until the meter reads this much. Every second walk is short, every fourth twice as long, and so on. */
    Map<Target, Witness> search(long workLimit) {
        for (int walk = 1; !ends.isEmpty() && forest.meter.work() < workLimit; walk++) {
            int length = shortest.size() == ends.size()
                    ? shortest.values().stream()
                            .mapToInt(witness -> witness.moves().size())
                            .max()
                            .orElseThrow()
                    : (int) Math.min((long) FIRST_LENGTH * Integer.lowestOneBit(walk), MAX_LENGTH);
            walk(length, workLimit);
            forest.tidy();
        }
        return shortest;
    }

    @Override
    public void close() {
        ends.values().forEach(Forest.Root::close);
    }

    private void walk(int length, long workLimit) {
        int entry = task.entries.get(random.nextInt(task.entries.size()));
        int switchRarity = 1 << random.nextInt(MAX_SWITCH_RARITY_BITS);
        Mode mode = task.modes.get(entry);
        int[] state = mode.declared();
        List<Move> moves = new ArrayList<>();
        long delay = 0;
        while (moves.size() <= length && forest.meter.work() < workLimit) {
            record(entry, mode, state, moves);
            int[] from = state;
            Optional<int[]> stepped = sampler.next(from, mode.dynamics().step());
            Optional<int[]> later =
                    sampler.next(from, mode.dynamics().tick()).filter(next -> !Arrays.equals(next, from));
            boolean stuck = stepped.isEmpty() && later.isEmpty();
            // After a wait, a switch is an edge only if no shorter wait leads to the same state.
            Optional<Passage> passage = delay == 0 && (stuck || random.nextInt(switchRarity) == 0)
                    ? openPassage(mode, from)
                    : Optional.empty();
            if (passage.isPresent()) {
                moves.add(new Move.Reconfigure(0, passage.orElseThrow().index()));
                state = forest.first(task.cross(passage.orElseThrow(), forest.singleton(from)));
                mode = task.modes.get(passage.orElseThrow().target());
            } else if (stuck) {
                return;
            } else if (later.isPresent() && (stepped.isEmpty() || random.nextBoolean())) {
                state = later.orElseThrow();
                delay++;
            } else {
                state = stepped.orElseThrow();
                moves.add(new Move.Fire(delay, Images.labels(mode.dynamics().step(), from, state)));
                delay = 0;
            }
        }
    }

    private void record(int entry, Mode mode, int[] state, List<Move> moves) {
        ends.forEach((target, end) -> {
            Witness best = shortest.get(target);
            if (target.goal().configuration() == mode.index()
                    && (best == null || moves.size() < best.moves().size())
                    && forest.contains(end.get(), state)) {
                shortest.put(target, new Witness(target.goal(), entry, List.copyOf(moves)));
            }
        });
    }

    private Optional<Passage> openPassage(Mode mode, int[] state) {
        List<Passage> open = task.leaving(mode).stream()
                .filter(passage -> passage.carry().isPresent()
                        && sampler.next(state, passage.guard()).isPresent())
                .toList();
        return open.isEmpty() ? Optional.empty() : Optional.of(open.get(random.nextInt(open.size())));
    }
}

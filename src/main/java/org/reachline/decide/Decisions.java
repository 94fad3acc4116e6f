package org.reachline.decide;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.task.Witness;

/**
 * All that a {@link Board} holds at one moment, in a form that can be sent and stored. It has a meaning only beside its model.
 *
 * @param rulings by the question's place in {@link ModelQuestions#all}
 * @param configurations one for each of the model's, or none if it has only {@link #newOn new} rulings
 * @param largestSeen by property, as is the next
 * @param open how many required questions are open
 */
public record Decisions(
        Map<Integer, Ruling> rulings,
        List<OfConfiguration> configurations,
        Map<Integer, Long> largestSeen,
        Map<Integer, Long> smallestSeen,
        int open,
        boolean contradicted) {
    /** The first three are sets of transitions or places, as {@link java.util.BitSet#toByteArray} gives them. */
    public record OfConfiguration(
            byte[] fired, byte[] neverFiring, byte[] bounded, List<String> reused, List<String> rebuilt) {}

    /** Returns what a board holds. The longest failures are left out if they have more moves than one result can show. */
    public static Decisions of(Board board) {
        return board.withoutChange(() -> {
            Map<Integer, Ruling> rulings = rulingsOn(board);
            dropLongestFailures(rulings);
            Map<Integer, Long> largest = new TreeMap<>();
            Map<Integer, Long> smallest = new TreeMap<>();
            IntStream.range(0, board.questions().properties().size()).forEach(property -> {
                board.largestSeen(property).ifPresent(value -> largest.put(property, value));
                board.smallestSeen(property).ifPresent(value -> smallest.put(property, value));
            });
            return new Decisions(
                    rulings,
                    IntStream.range(
                                    0,
                                    board.questions().model().configurations().size())
                            .mapToObj(index -> new OfConfiguration(
                                    board.fired(index).toByteArray(),
                                    board.neverFiring(index).toByteArray(),
                                    board.bounded(index).toByteArray(),
                                    board.reused(index),
                                    board.rebuilt(index)))
                            .toList(),
                    largest,
                    smallest,
                    countOpen(board),
                    board.isContradicted());
        });
    }

    /** Returns only the rulings of a board that are not among some known ones. A shorter run or a tighter bound is not new. */
    public static Decisions newOn(Board board, Map<Integer, Ruling> known) {
        return board.withoutChange(() -> {
            Map<Integer, Ruling> rulings = rulingsOn(board);
            known.forEach((index, ruling) -> {
                if (ruling.getClass().isInstance(rulings.get(index))) {
                    rulings.remove(index);
                }
            });
            return new Decisions(rulings, List.of(), Map.of(), Map.of(), countOpen(board), board.isContradicted());
        });
    }

    private static Map<Integer, Ruling> rulingsOn(Board board) {
        List<Question> all = board.questions().all();
        Map<Integer, Ruling> rulings = new TreeMap<>();
        for (int index = 0; index < all.size(); index++) {
            int place = index;
            board.ruling(all.get(index)).ifPresent(ruling -> rulings.put(place, ruling));
        }
        return rulings;
    }

    private static int countOpen(Board board) {
        return (int) board.open().stream().filter(board.questions()::isRequired).count();
    }

    /** Returns those that decide nothing, and make a board trust no proof. */
    public static Decisions distrusting(ModelQuestions questions) {
        Board board = new Board(questions);
        board.distrustProofs();
        return of(board);
    }

    private static void dropLongestFailures(Map<Integer, Ruling> rulings) {
        List<Integer> shortestFirst = rulings.keySet().stream()
                .sorted(Comparator.comparingInt(index -> movesOf(rulings.get(index))))
                .toList();
        long moves = 0;
        for (int index : shortestFirst) {
            moves += movesOf(rulings.get(index));
            if (moves > Witness.MAX_MOVES) {
                rulings.remove(index);
            }
        }
    }

    private static int movesOf(@Nullable Ruling ruling) {
        return ruling instanceof Ruling.Failed failure ? failure.moves().size() : 0;
    }

    /** Posts it all to a board of the same model, which replays the failures that are new to it. */
    public void postTo(Board board) {
        postRunsTo(board);
        postRulings(board, Ruling.Passed.class::isInstance);
        for (int index = 0; index < configurations.size(); index++) {
            postProofs(board, index, configurations.get(index));
        }
    }

    /** Posts only the finding with the shortest run, which spares a first report the replays of all others. Returns false if there is none. */
    public boolean postShortestFindingTo(Board board) {
        List<Question> all = board.questions().all();
        Optional<Integer> shortest = rulings.keySet().stream()
                .filter(index -> rulings.get(index) instanceof Ruling.Failed
                        && board.questions().isFindingIfFailed(all.get(index)))
                .min(Comparator.comparingInt(index -> movesOf(rulings.get(index))));
        shortest.ifPresent(index -> post(board, all.get(index), requireNonNull(rulings.get(index))));
        return shortest.isPresent();
    }

    /** Posts only what real runs have shown. */
    public void postRunsTo(Board board) {
        if (contradicted) {
            board.distrustProofs();
        }
        postRulings(board, ruling -> !(ruling instanceof Ruling.Passed));
        for (int index = 0; index < configurations.size(); index++) {
            board.sawFire(index, BitSet.valueOf(configurations.get(index).fired));
        }
        largestSeen.forEach(board::sawValue);
        smallestSeen.forEach(board::sawValue);
    }

    private void postRulings(Board board, Predicate<Ruling> wanted) {
        Maps.filterValues(rulings, wanted::test)
                .forEach((index, ruling) -> post(board, board.questions().all().get(index), ruling));
    }

    private static void post(Board board, Question question, Ruling ruling) {
        if (board.ruling(question).equals(Optional.of(ruling))) {
            return;
        }
        switch (ruling) {
            case Ruling.Passed proof -> board.pass(question, proof);
            case Ruling.Failed failure -> board.fail(question, failure);
            case Ruling.Seen _ -> board.see(question);
        }
    }

    private static void postProofs(Board board, int index, OfConfiguration known) {
        board.provedNeverToFire(index, BitSet.valueOf(known.neverFiring));
        board.provedBounded(index, BitSet.valueOf(known.bounded));
        known.reused.forEach(instance -> board.noteReuse(index, instance, true));
        known.rebuilt.forEach(instance -> board.noteReuse(index, instance, false));
    }
}

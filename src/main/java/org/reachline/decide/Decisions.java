package org.reachline.decide;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayList;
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
 * @param questions their digest. A board with other questions takes nothing of it.
 * @param rulings by the question's place in {@link ModelQuestions#all}
 * @param configurations one for each of the model's, or none if it has only {@link #newOn new} rulings
 * @param largestSeen by property, as is the next
 * @param open how many required questions are open
 * @param obstacles what keeps some of those from a proof, each with their places
 * @param distrusted whether the board has ceased to trust the deciders
 * @param contradiction see {@link Board#contradiction}
 */
public record Decisions(
        long questions,
        Map<Integer, Ruling> rulings,
        List<OfConfiguration> configurations,
        Map<Integer, Long> largestSeen,
        Map<Integer, Long> smallestSeen,
        int open,
        Map<String, List<Integer>> obstacles,
        boolean distrusted,
        @Nullable String contradiction) {
    /** The first three are sets of transitions or places, as {@link java.util.BitSet#toByteArray} gives them. */
    public record OfConfiguration(
            byte[] fired, byte[] neverFiring, byte[] bounded, List<String> reused, List<String> rebuilt) {}

    /** Returns what a board holds. The longest failures lose their traces if there are more moves than one result can show. */
    public static Decisions of(Board board) {
        return board.withoutChange(() -> {
            Map<Integer, Ruling> rulings = rulingsOn(board);
            dropLongestTraces(board.questions(), rulings);
            Map<Integer, Long> largest = new TreeMap<>();
            Map<Integer, Long> smallest = new TreeMap<>();
            IntStream.range(0, board.questions().properties().size()).forEach(property -> {
                board.largestSeen(property).ifPresent(value -> largest.put(property, value));
                board.smallestSeen(property).ifPresent(value -> smallest.put(property, value));
            });
            return new Decisions(
                    board.questions().digest(),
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
                    obstaclesOn(board),
                    !board.trustsDeciders(),
                    board.contradiction().orElse(null));
        });
    }

    /** Returns only the rulings of a board that are not among some known ones. A shorter run or a tighter bound is not new. */
    public static Decisions newOn(Board board, Map<Integer, Ruling> known) {
        return board.withoutChange(() -> {
            Map<Integer, Ruling> rulings = rulingsOn(board);
            known.forEach((index, ruling) -> {
                if (ruling.getClass().isInstance(rulings.get(index))
                        && lacksTrace(ruling) == lacksTrace(rulings.get(index))) {
                    rulings.remove(index);
                }
            });
            return new Decisions(
                    board.questions().digest(),
                    rulings,
                    List.of(),
                    Map.of(),
                    Map.of(),
                    countOpen(board),
                    Map.of(),
                    !board.trustsDeciders(),
                    board.contradiction().orElse(null));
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

    private static Map<String, List<Integer>> obstaclesOn(Board board) {
        List<Question> all = board.questions().all();
        Map<String, List<Integer>> obstacles = new TreeMap<>();
        IntStream.range(0, all.size())
                .filter(index ->
                        board.isOpen(all.get(index)) && board.questions().isRequired(all.get(index)))
                .forEach(index -> board.obstacle(all.get(index))
                        .ifPresent(words -> obstacles
                                .computeIfAbsent(words, _ -> new ArrayList<>())
                                .add(index)));
        return obstacles;
    }

    private static int countOpen(Board board) {
        return (int) board.open().stream().filter(board.questions()::isRequired).count();
    }

    /** Returns only the failures that have their runs, which make a board trust no proof. */
    public Decisions onlyRuns() {
        Map<Integer, Ruling> runs = new TreeMap<>(
                Maps.filterValues(rulings, ruling -> ruling instanceof Ruling.Failed && !lacksTrace(ruling)));
        return new Decisions(questions, runs, List.of(), Map.of(), Map.of(), open, Map.of(), true, null);
    }

    /** The findings get the room first. */
    private static void dropLongestTraces(ModelQuestions questions, Map<Integer, Ruling> rulings) {
        List<Integer> inTurn = rulings.keySet().stream()
                .sorted(Comparator.<Integer, Boolean>comparing(index ->
                                !questions.isFindingIfFailed(questions.all().get(index)))
                        .thenComparingInt(index -> lengthOf(rulings.get(index))))
                .toList();
        int room = Witness.MAX_MOVES;
        for (int index : inTurn) {
            if (rulings.get(index) instanceof Ruling.Failed failure && failure.length() > room) {
                rulings.put(index, Ruling.Failed.withoutTrace(failure.foundBy(), failure.end(questions.model())));
            } else {
                room -= lengthOf(rulings.get(index));
            }
        }
    }

    private static boolean lacksTrace(@Nullable Ruling ruling) {
        return ruling instanceof Ruling.Failed failure && failure.traceLeftOut();
    }

    private static int lengthOf(@Nullable Ruling ruling) {
        return ruling instanceof Ruling.Failed failure ? failure.length() : 0;
    }

    /** Another build may list the questions of the same model otherwise. */
    public boolean areAbout(Board board) {
        return questions == board.questions().digest();
    }

    /** Posts it all to a board of the same model, which replays the failures that are new to it, or shorter than its own. */
    public void postTo(Board board) {
        if (!areAbout(board)) {
            return;
        }
        postRunsTo(board);
        postRulings(board, Ruling.Passed.class::isInstance);
        for (int index = 0; index < configurations.size(); index++) {
            postProofs(board, index, configurations.get(index));
        }
        obstacles.forEach((words, indexes) ->
                board.noteObstacle(Lists.transform(indexes, board.questions().all()::get), words, 0));
    }

    /** Posts only the finding with the shortest run, which spares a first report the replays of all others. Returns false if there is none. */
    public boolean postShortestFindingTo(Board board) {
        List<Question> all = board.questions().all();
        Optional<Integer> shortest = rulings.keySet().stream()
                .filter(index -> areAbout(board)
                        && rulings.get(index) instanceof Ruling.Failed
                        && board.questions().isFindingIfFailed(all.get(index)))
                .min(Comparator.comparingInt(index -> lengthOf(rulings.get(index))));
        shortest.ifPresent(index -> post(board, all.get(index), requireNonNull(rulings.get(index))));
        return shortest.isPresent();
    }

    /** Posts only what real runs have shown. */
    public void postRunsTo(Board board) {
        if (!areAbout(board)) {
            return;
        }
        if (distrusted) {
            board.distrustDeciders();
        }
        if (contradiction != null) {
            board.hearOfContradiction(contradiction);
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
            case Ruling.Failed failure -> {
                if (board.failure(question)
                        .filter(known -> known.length() <= failure.length())
                        .isEmpty()) {
                    board.fail(question, failure);
                }
            }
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

package org.reachline.explore.witness;

import com.google.common.collect.EvictingQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.property.ExploredSets;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;

/**
 * Seeks paths from a task's one entry into sets of its counted states, with no search through those. One thread uses it at a time.
 *
 * <p>One mistake fails many properties, so it first tries the paths that it has found before. Otherwise it draws states from the set, and
 * guesses a formula for it: the tokens that most of them have in common with one, as many as rule out the states that are known to lie
 * outside. A {@link Tracer} finds a path to that formula. If the path misses the set, its states make the next guess better.
 */
public final class PathsIntoSets {
    private static final int SAMPLES = 64;
    private static final int MOST_GUESSES = 24;
    private static final int MOST_KEPT_PATHS = 8;
    /** A search backwards finds longer paths without holding their states. */
    private static final int MOST_MOVES = 10_000;

    private static final int FURTHER_MOVES = 500;
    private static final int CHOICES = 8;
    private static final long WORK_OF_GOING_ON = 10_000_000;

    private final Task task;
    private final ExploredSets sets;
    private final MemoryPool memory;
    private final Interpreter interpreter;
    private final State start;
    private final Queue<List<Move>> found = EvictingQueue.create(MOST_KEPT_PATHS);
    private final boolean guesses;
    private long visitsLeft;

    /** All its searches together visit at most so many markings. */
    public PathsIntoSets(Task task, ExploredSets sets, MemoryPool memory, long visits) {
        this.task = task;
        this.sets = sets;
        this.memory = memory;
        interpreter = new Interpreter(task.model());
        start = State.declared(task.model(), task.entries().getFirst());
        visitsLeft = task.entries().size() == 1 ? visits : 0;
        guesses = visitsLeft > 0;
    }

    /** Returns a path that ends at its first state in a set, or nothing if it finds none. The set is not empty. */
    public Optional<List<Move>> find(State from, int set) {
        if (!from.equals(start)) {
            return Optional.empty();
        }
        List<State> outside = new ArrayList<>();
        for (List<Move> earlier : found) {
            Optional<List<Move>> path = upTo(set, earlier, outside);
            if (path.isPresent()) {
                return path;
            }
        }
        List<State> samples = new ArrayList<>(visitsLeft > 0 ? sets.sample(set, SAMPLES) : List.of());
        samples.sort(Comparator.comparing((State sample) -> sample.configuration() != start.configuration()));
        for (int guess = 0; guess < MOST_GUESSES && visitsLeft > 0 && !samples.isEmpty(); guess++) {
            List<Move> moves = pathTo(guess(samples, outside), samples.getFirst());
            Optional<List<Move>> path = upTo(set, moves, outside);
            if (path.isPresent()) {
                found.add(moves);
                return path;
            }
            // No formula tells states apart that differ only in their clocks.
            samples.removeIf(
                    sample -> alike(sample, outside).anyMatch(other -> Arrays.equals(other, sample.marking())));
        }
        return Optional.empty();
    }

    /**
     * Takes a path that was found otherwise, and goes on from its end at random. It ends where a failure has just become certain, and the
     * failures that follow from that one mostly lie a little further on.
     */
    public void remember(State from, List<Move> path, State end) {
        if (!guesses || !from.equals(start) || path.size() > start.mostAtOnce(MOST_MOVES)) {
            return;
        }
        List<Move> moves = new ArrayList<>(path);
        Interpreter limited = interpreter.within(new SearchBudget(WORK_OF_GOING_ON));
        SplittableRandom random = new SplittableRandom(0);
        var _ = OptionalWork.run("a longer path", () -> {
            List<Edge> edges = choices(limited, end);
            while (!edges.isEmpty() && moves.size() < path.size() + FURTHER_MOVES) {
                Edge edge = edges.get(random.nextInt(edges.size()));
                moves.add(edge.move());
                edges = choices(limited, edge.target());
            }
        });
        found.add(moves);
    }

    /** An exit leads to no state of the task. */
    private static List<Edge> choices(Interpreter interpreter, State state) {
        return interpreter.firstEdges(state, CHOICES).stream()
                .filter(edge -> !edge.leadsOutside())
                .toList();
    }

    /** From now on, tries only the paths that it has. */
    public void stopGuessing() {
        visitsLeft = 0;
    }

    /** Returns the part of a path that leads into a set. If there is none, its states are added to those {@code outside}. */
    private Optional<List<Move>> upTo(int set, List<Move> moves, List<State> outside) {
        List<State> states = new ArrayList<>(List.of(start));
        moves.forEach(
                move -> states.add(interpreter.follow(states.getLast(), move).orElseThrow()));
        int length = sets.members(set, states).nextSetBit(0);
        if (length < 0) {
            outside.addAll(states);
        }
        return length < 0 ? Optional.empty() : Optional.of(moves.subList(0, length));
    }

    /** Returns a formula that holds in the first sample. */
    private static Formula guess(List<State> samples, List<State> outside) {
        int[] tokens = samples.getFirst().marking();
        int[] dissent = new int[tokens.length];
        alike(samples.getFirst(), samples)
                .forEach(other ->
                        Arrays.setAll(dissent, place -> dissent[place] + (other[place] == tokens[place] ? 0 : 1)));
        List<int[]> admitted =
                new ArrayList<>(alike(samples.getFirst(), outside).toList());
        IntList named = new IntArrayList();
        IntStream.range(0, tokens.length)
                .boxed()
                .sorted(Comparator.comparingInt(place -> dissent[place]))
                .forEachOrdered(place -> {
                    if (admitted.removeIf(other -> other[place] != tokens[place]) || dissent[place] == 0) {
                        named.add(place.intValue());
                    }
                });
        return Formula.having(
                named.toIntArray(),
                named.intStream().map(place -> tokens[place]).toArray());
    }

    /** Returns the markings of those of some states that have the configuration of one. */
    private static Stream<int[]> alike(State one, List<State> states) {
        return states.stream()
                .filter(other -> other.configuration() == one.configuration())
                .map(State::marking);
    }

    /** Returns a path to a formula that holds in a reachable state, or no moves once the visits are spent. */
    private List<Move> pathTo(Formula formula, State example) {
        Model model = task.model();
        List<Configuration> nets = new ArrayList<>(model.configurations());
        Configuration net = nets.get(example.configuration());
        nets.set(
                example.configuration(),
                net.withInvariants(List.of(new Invariant("guess", new Formula.Not(formula), net.location()))));
        Task aimed = new Task(new Model(nets, model.switches(), model.rules(), model.initial()), task.entries());
        Sighting goal = new Sighting(new Goal(Goal.Kind.INVARIANT, example.configuration(), 0), example.marking());
        try (Tracer tracer = new Tracer(aimed, List.of(goal), memory, start.mostAtOnce(MOST_MOVES))) {
            while (tracer.advance() && tracer.visits() < visitsLeft) {
                // Each call visits a few markings.
            }
            Witness witness = tracer.witnesses().getFirst();
            visitsLeft = witness.path() == Witness.Path.WHOLE ? visitsLeft - tracer.visits() : 0;
            return witness.moves();
        }
    }
}

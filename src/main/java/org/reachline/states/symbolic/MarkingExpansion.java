package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.reachline.model.State;
import org.reachline.model.task.Goal;
import org.reachline.states.clocks.WaitEffect;
import org.reachline.states.symbolic.MovePreimages.Delay;

/** Answers questions about one marking and a set of its clock values at a time. One thread uses it at a time. */
public final class MarkingExpansion {
    private final SetGraph graph;
    private final StateSets source;
    private final Moves moves;
    private final Predicate<Goal> wanted;
    private final MarkingGoals markingGoals;
    private final StandstillFinder standstills;
    private final SourceFinder finder;

    public MarkingExpansion(SetGraph graph, Predicate<Goal> wanted) {
        this.wanted = wanted;
        markingGoals = new MarkingGoals(graph.codec(), wanted);
        this.graph = graph;
        source = graph.newSources(1);
        moves = graph.newMoves();
        standstills = new StandstillFinder(graph);
        finder = graph.sets().kind.newSourceFinder();
    }

    public MarkingExpansion open(int[] key, int set) {
        source.size = 0;
        source.add(key, 0, set);
        graph.findMoves(source, moves);
        return this;
    }

    /** Returns the wanted goals that some of the states meet. The caller does not want them again. */
    public List<Goal> goalsMet() {
        List<Goal> met = new ArrayList<>();
        markingGoals.find(source.markings, 0, met::add);
        Goal deadlock = new Goal(Goal.Kind.DEADLOCK, source.configuration(0), 0);
        if (wanted.test(deadlock) && graph.anyDeadlock(source, 0, source.sets[0])) {
            met.add(deadlock);
        }
        Goal standstill = new Goal(Goal.Kind.STANDSTILL, source.configuration(0), 0);
        if (wanted.test(standstill) && standstills.find(source, 0).isPresent()) {
            met.add(standstill);
        }
        return met;
    }

    /** Returns one of the states for a goal that is met. */
    public State stateMeeting(Goal goal) {
        return goal.kind() == Goal.Kind.STANDSTILL
                ? standstills.find(source, 0).orElseThrow()
                : graph.pick(
                        source,
                        0,
                        source.sets[0],
                        subset -> goal.kind() != Goal.Kind.DEADLOCK || graph.anyDeadlock(source, 0, subset));
    }

    /** Returns one of the states that {@link #leadsTo} a target, as some does. */
    public State predecessorOf(int[] key, State target) {
        // A set of one state puts no question, and needs no step back.
        AtomicBoolean hasChoice = new AtomicBoolean();
        State any = graph.pick(source, 0, source.sets[0], _ -> {
            hasChoice.set(true);
            return true;
        });
        if (!hasChoice.get()) {
            return any;
        }
        open(source.markings, source.sets[0]);
        moves.retainTarget(source, key);
        graph.findImages(source, moves);
        int before = EMPTY;
        for (int move = 0; move < moves.size; move++) {
            int reached = graph.only(moves.images[move], target);
            if (reached != EMPTY) {
                int sources = finder.sources(
                        source.sets[0], source.shape(0), moves.effects[move], reached, Delay.ANY, WaitEffect.ADDS);
                before = graph.sets().store().union(before, sources);
            }
        }
        return graph.pick(source, 0, before, _ -> true);
    }

    /** Gives the successors inside the task, each with a marking of its own. */
    public void expand(SetGraph.Sink sink) {
        graph.findImages(source, moves);
        for (int move = 0; move < moves.size; move++) {
            int at = move * source.words;
            sink.accept(Arrays.copyOfRange(moves.targets, at, at + source.words), moves.images[move]);
        }
    }

    /** Whether an edge leads to a state, which has this packed marking. */
    public boolean leadsTo(int[] key, State target) {
        moves.retainTarget(source, key);
        graph.findImages(source, moves);
        for (int move = 0; move < moves.size; move++) {
            if (graph.contains(moves.images[move], target)) {
                return true;
            }
        }
        return false;
    }
}

package org.reachline.semantics.interpreter;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.reachline.model.Rules;

/**
 * Offers each step of one moment, once, to a predicate. Every method returns true as soon as one is accepted. Nothing
 * recurses, so any number of transitions may compete.
 *
 * @param onTry is run before each piece of work of about the size of the net, and may throw to end the search
 */
record StepSearch(Moment moment, Rules.Firing firing, Runnable onTry, Predicate<List<Integer>> wanted) {
    /** The steps that contain some transitions and lack some others. */
    private record Branch(BitSet chosen, BitSet leftOut) {}

    /** Starts steps with those of the candidate spontaneous transitions that are feasible. */
    boolean run(List<Integer> candidates) {
        BitSet start = new BitSet();
        Deque<Integer> positions = new ArrayDeque<>();
        int next = 0;
        while (next < candidates.size() || !positions.isEmpty()) {
            if (next == candidates.size() || (firing == Rules.Firing.SINGLE && !positions.isEmpty())) {
                next = positions.pop();
                start.clear(candidates.get(next));
            } else if (admits(start, candidates.get(next))) {
                positions.push(next);
                start.set(candidates.get(next));
                if (complete(start)) {
                    return true;
                }
            }
            next++;
        }
        return false;
    }

    /**
     * Adds forced transitions. One that has enough tokens whoever else joins is in every step of its branch, so the
     * search branches only on those that compete, not on the order of joining.
     */
    private boolean complete(BitSet start) {
        Deque<Branch> branches = new ArrayDeque<>();
        branches.push(new Branch(start, new BitSet()));
        while (!branches.isEmpty()) {
            onTry.run();
            Branch branch = branches.pop();
            BitSet leftOut = branch.leftOut();
            TransitionSet chosen = setOf(branch.chosen());
            TransitionSet possible = chosen.closure(forced -> !leftOut.get(forced) && moment.admits(chosen, forced));
            Threats threats = new Threats(moment.net(), moment.state().marking(), chosen, possible);
            if (!leftOut.isEmpty()
                    && leftOut.stream()
                            .anyMatch(forced -> moment.tokensSuffice(chosen, forced)
                                    && threats.placeOf(forced).isEmpty())) {
                continue; // Nothing is left that could take its tokens, so no set without it is maximal.
            }
            TransitionSet set =
                    chosen.closure(forced -> possible.contains(forced) && moment.tokensSuffice(possible, forced));
            OptionalInt contested = nextChoice(set, threats, leftOut);
            if (contested.isPresent()) {
                branches.push(new Branch(set.members(), with(leftOut, contested.getAsInt())));
                branches.push(new Branch(with(set.members(), contested.getAsInt()), leftOut));
            } else if (moment.isMaximal(set) && wanted.test(set.toList())) {
                return true;
            }
        }
        return false;
    }

    /**
     * Picks the transition to branch on. It first settles who takes the tokens of one that is left out, since a dead
     * end would else be met again for every choice among the others.
     */
    private OptionalInt nextChoice(TransitionSet set, Threats threats, BitSet leftOut) {
        TransitionSet possible = threats.possible();
        OptionalInt waiting = leftOut.stream()
                .filter(forced -> moment.tokensSuffice(set, forced))
                .findFirst();
        if (waiting.isEmpty()) {
            return set.triggered(possible::contains);
        }
        IntPredicate undecided = transition -> possible.contains(transition) && !set.contains(transition);
        int[] marking = moment.state().marking();
        int place = threats.placeOf(waiting.getAsInt()).orElseThrow();
        int[] rivals = possible.members().stream()
                .filter(undecided)
                .filter(rival ->
                        moment.net().transition(rival).takes().stream().anyMatch(take -> take.place() == place))
                .toArray();
        // Those that something else may keep from firing come first, since they overstate what the place can lose.
        int choice = IntStream.of(rivals)
                .filter(rival -> !set.triggers(rival)
                        || possible.lackingPlaces(rival, marking).anyMatch(other -> other != place))
                .findFirst()
                .orElse(rivals[0]);
        while (!set.triggers(choice)) {
            choice = moment.net().transition(choice).neededTriggers().stream()
                    .filter(drivers -> drivers.stream().noneMatch(set::contains))
                    .flatMap(List::stream)
                    .filter(undecided::test)
                    .findFirst()
                    .orElseThrow();
        }
        return OptionalInt.of(choice);
    }

    private boolean admits(BitSet start, int spontaneous) {
        if (start.isEmpty()) {
            return moment.feasibleAlone(spontaneous);
        }
        onTry.run();
        return moment.admits(setOf(start), spontaneous);
    }

    private TransitionSet setOf(BitSet transitions) {
        return new TransitionSet(moment.net(), transitions);
    }

    static BitSet with(BitSet set, int transition) {
        BitSet larger = (BitSet) set.clone();
        larger.set(transition);
        return larger;
    }
}

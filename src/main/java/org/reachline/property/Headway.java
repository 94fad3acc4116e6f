package org.reachline.property;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.Transition;

/**
 * Tells, from the structure of a model, where a line that keeps to some markings cannot help making <i>headway</i>: firing a
 * transition that is on no cycle among those. It can do so only finitely often. A controller's scan goes round for ever, but
 * a cylinder that moves meanwhile does arrive.
 */
public final class Headway {
    private final Model model;
    /** Whether no switch can carry a clock past the deadline of a transition that nothing else holds back. */
    private final boolean punctual;

    public Headway(Model model) {
        this.model = model;
        List<long[]> deadlines =
                model.configurations().stream().map(Headway::deadlinesOf).toList();
        punctual = model.switches().stream()
                .allMatch(change -> change.kept().stream()
                        .filter(Switch.KeptPlace::keepsClock)
                        .allMatch(kept -> deadlines.get(change.source())[kept.source()]
                                <= deadlines.get(change.target())[kept.target()]));
    }

    /**
     * Returns the formula of the markings in which a transition outside some loops stays enabled while those go round, and falls due once
     * enough time has passed.
     *
     */
    public Formula isComing(int configuration, BitSet loops) {
        List<Transition> transitions = model.configurations().get(configuration).transitions();
        BitSet touched = new BitSet();
        loops.stream().forEach(index -> transitions.get(index).touchedPlaces().forEach(touched::set));
        return new Formula.Or(IntStream.range(0, transitions.size())
                .filter(index -> !loops.get(index))
                .mapToObj(transitions::get)
                .filter(transition -> transition.fallsDue()
                        && (transition.takes().stream().noneMatch(Transition.Take::hasDeadline)
                                || (punctual && isUnhindered(transition))))
                .map(Transition::enabling)
                .filter(enabled -> enabled.places().noneMatch(touched::get))
                .toList());
    }

    private static long[] deadlinesOf(Configuration net) {
        long[] deadlines = new long[net.places().size()];
        Arrays.fill(deadlines, Transition.Take.INFINITY);
        net.transitions().stream()
                .filter(Headway::isUnhindered)
                .map(transition -> transition.takes().getFirst())
                .forEach(take -> deadlines[take.place()] = Math.min(deadlines[take.place()], take.latest()));
        return deadlines;
    }

    private static boolean isUnhindered(Transition transition) {
        return transition.fallsDue()
                && transition.guard().isEmpty()
                && transition.takes().size() == 1
                && transition.takes().getFirst().weight() == 1;
    }
}

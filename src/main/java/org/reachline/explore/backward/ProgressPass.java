package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.BitSet;
import org.reachline.property.MoveFilter;
import org.reachline.states.symbolic.MovePreimages;

/**
 * Finds the states of a set that can go on within it for ever, or to one of its ends, by more than switching in no time. The
 * news are the states that have lost a way to do so.
 *
 * <p>States that switch back and forth must not vouch for each other, so they are held in <i>layers</i>. Layer 0 has the ends,
 * and the states with a step or a switch after a wait into the last layer. Each further one has the layer before it, and the states
 * with a switch into that. All begin with every state and only shrink, and the last is the result.
 */
final class ProgressPass extends BackwardPass {
    private final StateColumn within;
    private final StateColumn ends;
    private final SetColumn[] layers;
    /** The layers that have shrunk in the turn at hand. */
    private final BitSet shrunk = new BitSet();

    /** {@code row} is the most switches in a row that count. */
    ProgressPass(Ground ground, StateColumn within, StateColumn ends, MoveFilter moves, int row) {
        super(ground, moves, within);
        this.within = within;
        this.ends = ends;
        layers = new SetColumn[row + 1];
        for (int layer = 0; layer <= row; layer++) {
            layers[layer] = newColumn();
            layers[layer].fillWithEverything();
        }
    }

    @Override
    void begin(int marking) {
        for (SetColumn layer : layers) {
            layer.set(marking, markings.all(marking));
        }
        offer(marking, markings.all(marking));
    }

    @Override
    int accept(int marking, int states) {
        shrunk.clear();
        int outside = clockSets.difference(states, within.get(marking));
        int news = EMPTY;
        int unsupported = clockSets.difference(clockSets.difference(states, outside), ends.get(marking));
        for (int layer = 0; layer < layers.length; layer++) {
            unsupported = withoutSupport(marking, unsupported, layer);
            if (layer == layers.length - 1) {
                int doomed = idleScans.forcedInto(
                        marking, unsupported, own -> clockSets.difference(result(own), ends.get(own)), this::result);
                for (int each = 0; doomed != EMPTY && each < layers.length; each++) {
                    news = clockSets.union(news, remove(marking, doomed, each));
                }
            }
            news = clockSets.union(news, remove(marking, clockSets.union(outside, unsupported), layer));
        }
        return clockSets.intern(news);
    }

    /** Takes some states out of a layer, and returns those that it had. */
    private int remove(int marking, int states, int layer) {
        int lost = clockSets.intersection(states, layers[layer].get(marking));
        if (lost != EMPTY) {
            layers[layer].set(marking, clockSets.intern(clockSets.difference(layers[layer].get(marking), lost)));
            shrunk.set(layer);
        }
        return lost;
    }

    /** Takes out of some states, none of which belongs in the layer before, those that have a move that puts them in a layer. */
    private int withoutSupport(int marking, int states, int layer) {
        LinkLists leaving = markings.leaving();
        SetColumn targets = layers[layer == 0 ? layers.length - 1 : layer - 1];
        int left = states;
        for (int at = leaving.first(marking); left != EMPTY && at < leaving.limit(marking); at++) {
            int effect = effectOf(leaving.label(at));
            boolean isSwitch = preimages.isSwitch(effect);
            if (takes(leaving.label(at)) && (layer == 0 || isSwitch)) {
                MovePreimages.Delay delay =
                        layer == 0 && isSwitch ? MovePreimages.Delay.POSITIVE : MovePreimages.Delay.ANY;
                left = clockSets.difference(
                        left,
                        preimages.sources(
                                left, markings.shapeOf(marking), effect, targets.get(leaving.end(at)), delay));
            }
        }
        return left;
    }

    @Override
    void follow(int source, int effect, int target, int news) {
        offer(source, sources(source, result(source), effect, news));
    }

    @Override
    void tell(BackwardMail mail, int owner, int copy, int marking, int news) {
        shrunk.stream().forEach(layer -> mail.send(owner, copy, layer, layers[layer].get(marking), news));
    }

    @Override
    void receive(int copy, int layer, int summary, int news) {
        layers[layer].set(copy, summary);
        offer(copy, news);
    }

    @Override
    int result(int marking) {
        return layers[layers.length - 1].get(marking);
    }
}

package org.reachline.compose.layout;

import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Transition;
import org.reachline.states.encoding.structure.PlaceEffect;

/** A transition of a plain net, with its index in the configuration. */
public record PlaceTransition(int index, List<PlaceEffect> effects) {
    /** Returns the transitions but for those that a test without a place disables for good. */
    static List<PlaceTransition> of(Configuration net) {
        return IntStream.range(0, net.transitions().size())
                .filter(index -> net.transitions().get(index).passesIf(Transition.Test::mayEverHold))
                .mapToObj(index -> new PlaceTransition(
                        index, PlaceEffect.of(net.transitions().get(index))))
                .toList();
    }
}

package org.reachline.compose.layout;

import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.Transition;
import org.reachline.semantics.space.SpaceLimitException;

/**
 * More tokens on one place than a bounded model is likely to gather. Composition cannot prove a model unbounded, so it
 * gives up here and leaves the verdict to exploration.
 */
record TokenCeiling(long tokens) {
    private static final int ALLOWANCE = 2_048;

    static TokenCeiling of(Model model) {
        long declared = model.configurations().stream()
                .mapToLong(net -> net.places().stream().mapToLong(Place::tokens).sum())
                .max()
                .orElse(0);
        long threshold = 0;
        long weight = 1;
        for (Configuration net : model.configurations()) {
            for (Transition transition : net.transitions()) {
                threshold =
                        transition.tests().mapToLong(Transition.Test::threshold).reduce(threshold, Math::max);
                for (Transition.Take take : transition.takes()) {
                    threshold = Math.max(threshold, take.weight());
                }
                for (Transition.Put put : transition.puts()) {
                    weight = Math.max(weight, put.weight());
                }
            }
        }
        long firings = Math.min(declared + threshold + ALLOWANCE, Integer.MAX_VALUE);
        return new TokenCeiling(Math.min(firings * weight, Integer.MAX_VALUE));
    }

    void check(long count) {
        if (count > tokens) {
            throw exceeded();
        }
    }

    SpaceLimitException exceeded() {
        return new SpaceLimitException("a place gathers more than " + tokens + " tokens, and may do so without end");
    }
}

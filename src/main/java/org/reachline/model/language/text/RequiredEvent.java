package org.reachline.model.language.text;

import java.util.Collections;
import java.util.List;
import org.reachline.model.Location;
import org.reachline.model.Move;

/**
 * A {@code required} event input in one configuration, with one of the basic instances that must act on it.
 *
 * @param input its full path
 * @param receiver the path of that instance, or of the input's own if no connection leads on from it
 * @param drivers the transitions that send the event
 * @param reactions the receiver's transitions that name it after {@code on}
 */
public record RequiredEvent(
        int configuration,
        String input,
        String receiver,
        List<Integer> drivers,
        List<Integer> reactions,
        Location location) {
    /** Whether a move in some configuration is a step that sends the event, and in which the receiver does not act on it. */
    public boolean isLostBy(int where, Move move) {
        return where == configuration
                && move instanceof Move.Fire step
                && !Collections.disjoint(step.transitions(), drivers)
                && Collections.disjoint(step.transitions(), reactions);
    }
}

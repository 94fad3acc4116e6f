package org.reachline.states.markings;

/**
 * Some reachable markings of one configuration, as they are sent and stored. {@link DiagramWriter} makes one, and {@link
 * MarkingSet} reads it. Immutable.
 *
 * <p>The diagram has a level for each {@link PlaceGroup}, and a path through it is a marking. Each edge has a weight, and
 * the product along a path is a number of states. A marking may lie on several paths, also of several diagrams.
 */
public record MarkingDiagram(int configuration, Kind kind, int plainLength, byte[] compressed) {
    /** Which states have these markings. Only the weights of the first two kinds mean anything. */
    public enum Kind {
        ALL,
        /** All, from a search that cannot tell the kinds below. */
        ALL_UNSORTED,
        /** Those in which time passes and nothing ever falls due. */
        AT_REST,
        /** Those at rest from which no wait leads to a step. */
        STUCK
    }
}

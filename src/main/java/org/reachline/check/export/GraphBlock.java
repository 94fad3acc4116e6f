package org.reachline.check.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/**
 * States with consecutive numbers, and their edges in order. The edges of the last may go on in the next block, which
 * then begins with the same state and no text for it.
 *
 * @param edgeEnds for each state, the index of the first edge of the next
 * @param bytes about how much it takes of the heap, and of the file
 */
record GraphBlock(
        int firstState, List<String> stateTexts, int[] edgeEnds, List<String> labels, Codes targets, long bytes) {
    private static final int LIKELY_CHARACTERS_AN_EDGE = 64;

    byte[] spell(GraphWriter writer, int[] targetNumbers) {
        StringBuilder text = new StringBuilder(Math.multiplyExact(labels.size(), LIKELY_CHARACTERS_AN_EDGE));
        int edge = 0;
        for (int index = 0; index < edgeEnds.length; index++) {
            text.append(stateTexts.get(index));
            for (; edge < edgeEnds[index]; edge++) {
                writer.edge(firstState + index, labels.get(edge), targetNumbers[edge], text);
            }
        }
        return text.toString().getBytes(UTF_8);
    }
}

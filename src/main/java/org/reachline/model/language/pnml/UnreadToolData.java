package org.reachline.model.language.pnml;

import java.util.List;
import org.reachline.model.Location;

/**
 * What one tool has written into a net, and the reader can neither honour nor tell from layout. It may change the net's
 * behaviour, so the net cannot pass.
 *
 * @param words the first few of its elements and attributes
 * @param location where the first stands
 */
public record UnreadToolData(String tool, List<String> words, Location location) {
    /** Stands for the tool of a node's attributes, and of tool data that names none. */
    public static final String UNNAMED = "unnamed";
}

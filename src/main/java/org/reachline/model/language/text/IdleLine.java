package org.reachline.model.language.text;

import org.reachline.model.Location;

/**
 * Text that is written out to nothing, and so checks nothing.
 *
 * @param name what tells it from the others in every revision, wherever it has moved
 */
public record IdleLine(String name, Location location, String message) {}

package org.reachline.model.language.text;

import org.reachline.model.Location;

/** An input, named by its full path, that no connection leads to. The location is its instance's declaration. */
public record OpenInput(int configuration, String path, boolean event, Location location) {}

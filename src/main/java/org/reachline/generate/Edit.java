package org.reachline.generate;

import org.reachline.generate.plant.Plant;

/** A change to the module or line named {@code subject}, and the plant that it leads to. */
record Edit(EditKind kind, String subject, String description, Plant result) {}

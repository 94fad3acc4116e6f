package org.reachline.tools.generate.night;

/** A change to the module or line named {@code subject}, and the copy that it leads to. */
record Edit(String subject, String description, WorkingCopy result) {}

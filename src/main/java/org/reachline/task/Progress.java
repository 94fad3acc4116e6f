package org.reachline.task;

/** How far a run has come: the states stored, and how many of them are not yet expanded. */
public record Progress(long states, long frontier) {
    public static final Progress NONE = new Progress(0, 0);
}

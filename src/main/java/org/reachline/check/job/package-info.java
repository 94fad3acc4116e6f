/**
 * Cuts a model into tasks, and joins their answers into its result.
 *
 * <p>{@code JobDriver} asks for all tasks at once, with the questions that the properties are likely to put. A task is
 * speculative until a path to it is known, from an answer or a short random walk. One that is never entered is dropped,
 * even if it is unbounded. A goal without a path counts only once every entry of its task is known to be reached.
 * {@code Conclusion} then settles what is left. If a task with properties cannot even be counted, the model is counted
 * without them, and they are undecided.
 *
 * <p>A job that must give up, at its time limit or because a task has failed, takes the goals that its other tasks have
 * met so far. It withdraws from those tasks, which other jobs may share, and seeks the paths itself. A task that has
 * its counts also shows an <i>interim</i> answer, which gains each verdict and then each path. The job concludes from
 * those if they cover its model. An interim answer stands in for a task that then meets a limit, but not for one that
 * shows a defect. It is never stored.
 */
package org.reachline.check.job;

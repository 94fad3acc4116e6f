/**
 * The command {@code simulate}. A {@code SimulatedRun} is one run of a model, a {@code SimulationView} prints it, and a
 * {@code SimulationShell} changes it by a user's lines.
 */
package org.reachline.cli.simulation;

/** The commands that users type. Each one parses its options, calls one service and prints a report. */
package org.reachline.cli;

/** Where results and progress go: the terminal, and the files that options name. */
package org.reachline.cli.output;

/** How a command ends: its exit code, and the one line that explains a failure. */
package org.reachline.cli.exit;

/** One battery-module line in 40 modes, and a night of its engineers' revisions. */
package org.reachline.tools.generate.modes;

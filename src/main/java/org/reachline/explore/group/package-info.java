/** How the parties of an attempt run and reach each other: actors, the control tree, the data grid and ownership. */
package org.reachline.explore.group;

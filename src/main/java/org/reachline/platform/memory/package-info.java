/** The budget of memory that all of a process's searches draw on. */
package org.reachline.platform.memory;

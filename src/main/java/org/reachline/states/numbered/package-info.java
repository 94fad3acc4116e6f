/** Numbers the states of a kept graph without gaps, and finds their edges again, each with the number of its target. */
package org.reachline.states.numbered;

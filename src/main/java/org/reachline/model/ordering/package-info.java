/** Orders and groups numbered things: by what precedes what, and so that those which belong together stand close. */
package org.reachline.model.ordering;

// The tests replace this file for each deploy.
export const VERSION: number = 0;
